// Package volume mounts real file systems whose power can be cut, and whose syncs can be made to fail.
// It needs Linux, root, and the tools of ext4.
package volume
