package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/test/fakewindow"
)

type maker struct {
	Path     string `arg:""`
	Segments int    `default:"66"`
	Thin     bool   `help:"Leave out the events that no narrow filter wants."`
	Proofs   bool   `help:"Give commits proofs of the real size, and one account an event in every segment."`
	Unguided bool   `help:"Write format 2."`
}

func load(path string) (t traffic, rows []model.Segment) {
	for after := model.Seq(0); ; after = rows[len(rows)-1].Last {
		data, err := os.ReadFile(fmt.Sprint(path, "/", after, ".row"))
		if err != nil {
			return traffic{Thin: rows[0].Events == thinEvents}, rows
		}
		rows = append(rows, model.Segment{})
		check(codec.Unmarshal(data, &rows[len(rows)-1]))
	}
}

// mapped returns the bytes of a file that it writes. They need no memory of their own.
func mapped(name string, data []byte) []byte {
	file := must(os.Create(name))
	defer file.Close()
	return must(unix.Mmap(int(file.Fd()), 0, must(file.Write(data)), unix.PROT_READ, unix.MAP_SHARED))
}

// Run writes each segment and its row to files that are named for the seq before it.
func (m maker) Run() error {
	const needed = 1200 // segments that a later guide may read
	check(os.MkdirAll(m.Path, 0o700))
	ctx, t := context.Background(), traffic{m.Thin, m.Proofs}
	w, filled := fakewindow.New(ctx), make(chan chan *segment.Writer, runtime.GOMAXPROCS(0))
	go func() {
		defer close(filled)
		for i := range model.Seq(m.Segments) {
			done := make(chan *segment.Writer)
			filled <- done
			go func() {
				writer := &segment.Writer{Unguided: m.Unguided}
				for n := range t.perSegment() {
					writer.Add(t.event(i*t.perSegment() + n + 1))
				}
				done <- writer
			}()
		}
	}()
	var size, own, carried int64
	var longest time.Duration
	for done := range filled {
		writer, head, began := <-done, w.Bounds().Head, time.Now()
		check(w.Add(ctx, writer, t.event(head+1), t.event(head+t.perSegment())))
		s := w.Rows[len(w.Rows)-1]
		longest = max(longest, time.Since(began))
		name := fmt.Sprint(m.Path, "/", s.After)
		check(os.WriteFile(name+".row", codec.Marshal(&s), 0o600))
		w.Files[s.ID], size, own = mapped(name, w.Files[s.ID]), size+int64(s.Size), own+int64(s.Guide.Size)
		if s.ID > needed {
			check(unix.Munmap(w.Files[s.ID-needed]))
			delete(w.Files, s.ID-needed)
		}
		if s.Carried != nil {
			carried += int64(s.Carried.Place.Size)
		}
	}
	events := float64(w.Bounds().Head)
	fmt.Printf("%.0f events of %.1f bytes without proofs, of which own guides take %.1f and carried ones %.1f; the slowest to finish took %s\n",
		events, float64(size)/events, float64(own)/events, float64(carried)/events, longest)
	return os.WriteFile(m.Path+"/everywhere", []byte(didOf(everywhere)), 0o600)
}
