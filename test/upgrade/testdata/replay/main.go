// Replay applies recorded logs, and prints what the state becomes. It builds in this tree and in the last release's.
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const imageEvery = 50

func main() {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	for _, name := range os.Args[1:] {
		file := must(os.Open(name))
		m := must(state.Open(vfs.NewMem(), "/", slog.New(slog.DiscardHandler)))
		for entries := json.NewDecoder(file); ; {
			var entry consensus.Entry
			if entries.Decode(&entry) != nil {
				break
			} else if entry.Index != m.Applied()+1 { // it was applied again after a restart, or follows a snapshot
				continue
			} else if m.Apply([]consensus.Entry{entry}) != nil {
				fmt.Fprintln(out, name, entry.Index, "is refused")
				break
			} else if entry.Index%imageEvery == 0 {
				fmt.Fprintln(out, name, image(m))
			}
			if again := encodeAgain(entry.Data); !bytes.Equal(again, entry.Data) {
				fmt.Fprintf(out, "%s %d would be proposed as %q\n", name, entry.Index, again)
			}
		}
		fmt.Fprintln(out, name, image(m))
		file.Close()
		m.Close()
	}
}

// encodeAgain shows a new field that is written though it is empty, which would stop an old voter.
func encodeAgain(entry []byte) []byte {
	var c state.Command
	if len(entry) == 0 || codec.Unmarshal(entry[1:], &c) != nil {
		return entry
	}
	return c.Encode()
}

func image(m *state.Machine) string {
	snapshot, sum := must(m.Snapshot()), sha256.New()
	defer snapshot.Close()
	must(snapshot.WriteTo(sum))
	return fmt.Sprintf("entry %d, seq %d, state %x", m.Applied(), m.Summary().Head, sum.Sum(nil))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
