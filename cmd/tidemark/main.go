// Command tidemark runs and operates a Tidemark cluster.
package main

import (
	"os"

	"harborline.example/tidemark/internal/cli"
	"harborline.example/tidemark/internal/role/process"
)

func main() {
	if len(os.Args) > 1 && (os.Args[1] == "node" || os.Args[1] == "gateway") {
		process.SlowMonitor()
	}
	os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr))
}
