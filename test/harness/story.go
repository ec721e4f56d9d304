package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"driftwood.example/driftwood/test/kernel"
)

const (
	shownSteps, shownLogLines, shownLineBytes = 120, 60, 400
	// logMark comes before each line of a node's log.
	logMark = " | "
)

// Tell adds a line to the story that a failed simulation prints.
func Tell(format string, args ...any) {
	if Simulated() {
		world.Tell(format, args...)
	}
}

var logTime = regexp.MustCompile(`^time=\S+ level=`)

// storyLog puts a node's log into the story, by the true time.
type storyLog struct{ machine *kernel.Machine }

func (l storyLog) Write(text []byte) (int, error) {
	for line := range strings.Lines(string(text)) {
		Tell("%s%s%s", l.machine.Name, logMark, logTime.ReplaceAllString(strings.TrimSpace(line), ""))
	}
	return len(text), nil
}

// retell returns the last steps of a story, with the last lines of the logs among them, and keeps the whole in a file.
func retell(t *testing.T, path string, seed uint64) string {
	told, _ := os.ReadFile(path) // there is none if the program could not start
	var shown []string
	left := map[bool]int{false: shownSteps, true: shownLogLines}
	for _, line := range slices.Backward(strings.Split(string(told), "\n")) {
		if isLog := strings.Contains(line, logMark); left[isLog] > 0 {
			left[isLog]--
			shown = append(shown, line[:min(len(line), shownLineBytes)])
		}
	}
	slices.Reverse(shown)
	kept := filepath.Join(os.TempDir(), fmt.Sprintf("%s-%d.story", t.Name(), seed))
	if err := os.WriteFile(kept, told, 0o644); err != nil {
		kept = err.Error()
	}
	return fmt.Sprintf("\nthe story:\n%swith all the logs: %s\nto repeat it: %s=%d %s=%d test/simulate PACKAGE -run '^%s$'",
		strings.Join(shown, "\n"), kept, seedVariable, seed, orderVariable, orderOf(seed), t.Name())
}
