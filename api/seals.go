package api

import (
	pb "korvane.example/korvane/api/korvane/v1"
	"korvane.example/korvane/protocol"
)

// FromFolderChange converts a change to its message.
func FromFolderChange(c protocol.FolderChange) *pb.FolderChange {
	return &pb.FolderChange{Number: c.Number, Name: c.Name[:]}
}

// ToFolderChange converts a message, and reports whether its name has its form.
func ToFolderChange(m *pb.FolderChange) (c protocol.FolderChange, ok bool) {
	c.Number = m.GetNumber()
	copy(c.Name[:], m.GetName())
	return c, len(m.GetName()) == len(c.Name) || len(m.GetName()) == 0 && c.Number == 0
}

// ToFolderID converts a field, and reports whether it has its form.
func ToFolderID(field []byte) (id protocol.FolderID, ok bool) {
	copy(id[:], field)
	return id, len(field) == len(id)
}
