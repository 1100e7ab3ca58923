// Shoal is a range-sharded, Raft-replicated SQL store for live sensor data.
package main

import (
	"os"

	"shoal/internal/tools/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:])) }
