// Command tidemark runs and operates a Tidemark cluster.
package main

import (
	"os"

	"harborline.example/tidemark/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }
