// Command freeing times a log's syncs while 1.5 GiB of files are removed from the temporary folder's disk, at once and in steps.
// The figures are in journal/healthy-tail.md.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

const files, fileBytes = 6, 256 << 20

func main() {
	inSteps := func(path string) error { return volume.Remove(vfs.Default, path) }
	for range 3 {
		if err := errors.Join(measure("at once", os.Remove), measure("in steps", inSteps)); err != nil {
			log.Fatal(err)
		}
	}
}

func measure(name string, remove func(path string) error) error {
	dir, err := os.MkdirTemp("", "freeing")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	data, path := bytes.Repeat([]byte{1}, fileBytes), func(i int) string { return filepath.Join(dir, fmt.Sprint(i)) }
	for i := range files {
		err = errors.Join(err, appendAndSync(path(i), data))
	}
	done, began := make(chan error, 1), time.Now()
	go func(err error) {
		for i := range files {
			err = errors.Join(err, remove(path(i)))
		}
		done <- err
	}(err)
	var syncs []time.Duration
	for len(syncs) == 0 || len(done) == 0 {
		start := time.Now()
		err = errors.Join(err, appendAndSync(path(files), data[:20<<10]))
		syncs = append(syncs, time.Since(start))
		time.Sleep(5 * time.Millisecond)
	}
	slices.Sort(syncs)
	fmt.Printf("%s: took %v; of %d syncs the median took %v, and the slowest %v\n", name, time.Since(began), len(syncs), syncs[len(syncs)/2], syncs[len(syncs)-1])
	return errors.Join(err, <-done)
}

func appendAndSync(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
