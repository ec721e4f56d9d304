// Generate writes the assembly of package lanes into the current folder.
// It refuses to emit arithmetic that could overflow: see limb.go.
package main

import (
	"log"
	"os"

	"github.com/mmcloughlin/avo/pass"
	"github.com/mmcloughlin/avo/printer"
)

func main() {
	files, err := generate()
	if err != nil {
		log.Fatal(err)
	}
	for name, content := range files {
		if err := os.WriteFile(name, content, 0o644); err != nil {
			log.Fatal(err)
		}
	}
}

func generate() (map[string][]byte, error) {
	e := newEmitter()
	e.ConstraintExpr("!purego")
	for _, c := range curves {
		c.emit(e)
	}
	emitPick(e)
	file, err := e.Result()
	if err == nil {
		err = pass.Compile.Execute(file)
	}
	if err != nil {
		return nil, err
	}
	config := printer.Config{Name: "go generate", Pkg: "lanes"}
	files := map[string][]byte{}
	for name, p := range map[string]printer.Printer{"ifma_amd64.s": printer.NewGoAsm(config), "ifma_amd64.go": printer.NewStubs(config)} {
		if files[name], err = p.Print(file); err != nil {
			return nil, err
		}
	}
	return files, nil
}
