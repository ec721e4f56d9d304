// Package assembly is what the generators of assembly code share. The relay does not import it.
package assembly

import (
	"errors"
	"log"
	"os"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/pass"
	"github.com/mmcloughlin/avo/printer"
)

// Print returns the assembly and its Go declarations, by the names of their files.
func Print(code *build.Context, pkg, base string) (map[string][]byte, error) {
	file, err := code.Result()
	if err == nil {
		err = pass.Compile.Execute(file)
	}
	if err != nil {
		return nil, err
	}
	config := printer.Config{Name: "go generate", Pkg: pkg}
	files := map[string][]byte{}
	for name, p := range map[string]printer.Printer{base + ".s": printer.NewGoAsm(config), base + ".go": printer.NewStubs(config)} {
		if files[name], err = p.Print(file); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// Write puts what Print gave in the current folder, or else ends the program.
func Write(files map[string][]byte, err error) {
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(name, content, 0o644))
	}
	if err != nil {
		log.Fatal(err)
	}
}
