package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheCommittedCodeIsWhatIsGenerated(t *testing.T) {
	files, err := generate()
	assert.NoError(t, err)
	assert.Len(t, files, 2)
	for name, generated := range files {
		committed, err := os.ReadFile(filepath.Join("..", name))
		assert.NoError(t, err)
		assert.True(t, string(committed) == string(generated), "%s differs: run go generate in its folder", name)
	}
}

func TestCodeThatCouldOverflowIsRefused(t *testing.T) {
	for name, emit := range map[string]func(f field, a element){
		"a stored sum with no carry":   func(f field, a element) { f.store(a, f.sum(a.read(), a.read())) },
		"a stored negative limb":       func(f field, a element) { f.store(a, f.negated(a.read())) },
		"a factor of 53 bits":          func(f field, a element) { f.addLow(new(f.zero()), f.add(a.read()[0], a.read()[1]), a.read()[0]) },
		"a factor below zero":          func(f field, a element) { f.addHigh(new(f.zero()), a.read()[0], f.sub(a.read()[0], a.read()[1])) },
		"a shift out of the lane":      func(f field, a element) { f.doubled(a.read(), 12) },
		"a sum out of the lane":        func(f field, a element) { f.sum(f.doubled(a.read(), 11), a.read()) },
		"a product that loses its top": func(f field, a element) { f.smallProduct(a.read()[0], f.constant(2)) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() { assert.IsType(t, boundsError(""), recover()) }()
			f := field{newEmitter(), curves[0].prime}
			f.begin("planted", "func(a "+elementType+")")
			emit(f, f.element("a"))
		})
	}
}
