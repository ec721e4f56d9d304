// Generate writes the assembly of package lanes into the current folder.
// It refuses to emit arithmetic that could overflow: see limb.go.
package main

import (
	"driftwood.example/driftwood/internal/atproto/assembly"
)

func main() { assembly.Write(generate()) }

func generate() (map[string][]byte, error) {
	e := newEmitter()
	e.ConstraintExpr("!purego")
	for _, c := range curves {
		c.emit(e)
	}
	emitGather(e)
	return assembly.Print(e.Context, "lanes", "ifma_amd64")
}
