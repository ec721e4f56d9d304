// Package assembly is what the generators of assembly code share. The relay does not import it.
package assembly

import (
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

// Write puts the files in the current folder.
func Write(files map[string][]byte) error {
	for name, content := range files {
		if err := os.WriteFile(name, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
