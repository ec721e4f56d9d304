package atptest

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"driftwood.example/driftwood/test/testkit"
)

// RecordedLine is one line of the recording of two reference hosts.
type RecordedLine struct {
	N      int
	Kind   string // doc, frame or repo
	DID    string
	Key    string          // doc
	Doc    json.RawMessage // doc
	Host   string          // frame
	File   string          // repo
	Type   string          // frame
	Expect string          // frame
	Seq    int64           // frame
	Frame  []byte          // frame
	Facts  struct {
		RecordedFacts
		Status string
	}
	// A repo line has its facts at the top level.
	RecordedFacts
}

// RecordedFacts is what the reference libraries say of a frame or an export.
type RecordedFacts struct {
	Commit, Rev, Data, Since, PrevData, FrameRev string
	Ops                                          int
	SigValid, RepeatsPath, Active                bool
}

// Recording returns the recording of two reference hosts, from the public test sets.
func Recording(tb testing.TB) []RecordedLine {
	var lines []RecordedLine
	for text := range bytes.Lines(SharedFile(tb, "reference-pds/timeline.jsonl")) {
		var line RecordedLine
		check(json.Unmarshal(text, &line))
		lines = append(lines, line)
	}
	return lines
}

// SharedFile returns a file of the public test sets.
func SharedFile(tb testing.TB, path string) []byte {
	return must(os.ReadFile(testkit.Shared(tb, path)))
}

// Vectors returns the cases of a JSON file of the protocol's test vectors.
func Vectors[T any](tb testing.TB, path string) []T {
	var cases []T
	check(json.Unmarshal(SharedFile(tb, "interop/"+path), &cases))
	return nonEmpty(tb, path, cases)
}

// SyntaxVectors returns the cases of a text file of the protocol's test vectors.
func SyntaxVectors(tb testing.TB, name string) []string {
	var cases []string
	for line := range strings.SplitSeq(string(SharedFile(tb, "interop/syntax/"+name+".txt")), "\n") {
		if line != "" && !strings.HasPrefix(line, "#") {
			cases = append(cases, line)
		}
	}
	return nonEmpty(tb, name, cases)
}

func nonEmpty[T any](tb testing.TB, name string, cases []T) []T {
	if len(cases) == 0 {
		tb.Fatalf("%s holds no cases", name)
	}
	return cases
}
