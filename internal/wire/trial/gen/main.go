// Command gen compiles trial.proto with Go tools alone.
package main

import (
	"bytes"
	"context"
	"log"
	"os"
	"os/exec"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/pluginpb"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	files, err := (&protocompile.Compiler{Resolver: &protocompile.SourceResolver{}}).Compile(context.Background(), "trial.proto")
	check(err)
	req := &pluginpb.CodeGeneratorRequest{FileToGenerate: []string{"trial.proto"}, Parameter: new("paths=source_relative")}
	req.ProtoFile = append(req.ProtoFile, protodesc.ToFileDescriptorProto(files[0]))
	input, err := proto.Marshal(req)
	check(err)
	for _, plugin := range []string{"protoc-gen-go", "protoc-gen-go-vtproto"} {
		cmd := exec.Command("go", "tool", plugin)
		cmd.Stdin = bytes.NewReader(input)
		cmd.Stderr = os.Stderr
		output, err := cmd.Output()
		check(err)
		var resp pluginpb.CodeGeneratorResponse
		check(proto.Unmarshal(output, &resp))
		for _, f := range resp.File {
			check(os.WriteFile(f.GetName(), []byte(f.GetContent()), 0o644))
		}
	}
}
