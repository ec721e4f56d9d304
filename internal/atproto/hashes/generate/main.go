// Generate writes the assembly of package hashes into the current folder.
package main

import (
	"log"

	"driftwood.example/driftwood/internal/atproto/assembly"
)

func main() {
	files, err := generate()
	if err == nil {
		err = assembly.Write(files)
	}
	if err != nil {
		log.Fatal(err)
	}
}
