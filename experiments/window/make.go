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
	Unguided bool   `help:"Write format 2."`
}

// contents describes a file in which segments follow each other.
type contents struct {
	Traffic traffic
	Rows    []model.Segment
}

func mapped(file *os.File) []byte {
	return must(unix.Mmap(int(file.Fd()), 0, 1<<40, unix.PROT_READ, unix.MAP_SHARED))
}

func (m maker) Run() error {
	ctx, t, file := context.Background(), traffic{m.Thin}, must(os.Create(m.Path))
	w, all, filled := fakewindow.New(ctx), mapped(file), make(chan chan *segment.Writer, runtime.GOMAXPROCS(0))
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
		data, hole := w.Files[s.ID], segment.Span{}
		if t.Thin { // whoever reads the filler's page finds it damaged
			hole = must(segment.ParseGuide(segment.HeadOf(s.Guide).In(data, 0), s.Guide)).Records[0].Span
		}
		must(file.WriteAt(data[:hole.Offset], size))
		must(file.WriteAt(data[hole.End():], size+int64(hole.End())))
		w.Files[s.ID], size, own = all[size:][:s.Size], size+int64(s.Size), own+int64(s.Guide.Size)
		if s.Carried != nil {
			carried += int64(s.Carried.Place.Size)
		}
	}
	events := float64(w.Bounds().Head)
	fmt.Printf("%.0f events of %.1f bytes without proofs, of which own guides take %.1f and carried ones %.1f; the slowest to finish took %s\n",
		events, float64(size)/events, float64(own)/events, float64(carried)/events, longest)
	return os.WriteFile(m.Path+".rows", codec.Marshal(&contents{t, w.Rows}), 0o600)
}
