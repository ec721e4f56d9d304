// Generate writes the assembly of package lanes into the current folder.
// It refuses to emit arithmetic that could overflow: see limb.go.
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

func generate() (map[string][]byte, error) {
	e := newEmitter()
	e.ConstraintExpr("!purego")
	for _, c := range curves {
		c.emit(e)
	}
	emitPick(e)
	return assembly.Print(e.Context, "lanes", "ifma_amd64")
}
