package main

import (
	"io/fs"
	"os"
	"testing"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
)

func TestTheDescriptionIsCurrent(t *testing.T) {
	names, _ := fs.Glob(os.DirFS(".."), "korvane/v1/*.proto")
	compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{ImportPaths: []string{".."}}, SourceInfoMode: protocompile.SourceInfoStandard}
	files, err := compiler.Compile(t.Context(), names...)
	if err != nil {
		t.Fatal(err)
	}
	var protos []*descriptorpb.FileDescriptorProto
	for _, file := range files {
		protos = append(protos, protodesc.ToFileDescriptorProto(file))
	}
	want, err := describe(protos)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile("../openapi.json"); err != nil || string(got) != want {
		t.Fatalf("api/openapi.json does not match the schema: run go generate ./api (%v)", err)
	}
}
