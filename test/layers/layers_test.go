// Package layers checks the import rules of docs/architecture.md, which it reads from that page's table.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const module = "driftwood.example/driftwood/"

var (
	root      = os.DirFS("../..")
	quoted    = regexp.MustCompile("`([^`]+)`")
	simulator = []string{"cmd/driftsim", "internal/sim"}
)

// rowsOf gives the cells of the page's table with that heading.
func rowsOf(t *testing.T, heading string) (rows [][]string) {
	page, err := fs.ReadFile(root, "docs/architecture.md")
	require.NoError(t, err)
	_, text, found := strings.Cut(string(page), "| "+heading+" |")
	require.True(t, found, heading)
	text, _, _ = strings.Cut(text, "\n\n")
	for _, line := range strings.Split(text, "\n")[2:] {
		rows = append(rows, strings.Split(line, "|")[1:])
	}
	return rows
}

func namesIn(cell string) (names []string) {
	for _, match := range quoted.FindAllStringSubmatch(cell, -1) {
		names = append(names, match[1])
	}
	return names
}

// table gives the row of each folder in the page's table with that heading.
func table(t *testing.T, heading string) map[string]int {
	rows := map[string]int{}
	for row, cells := range rowsOf(t, heading) {
		for _, folder := range namesIn(cells[0]) {
			if _, err := fs.Stat(root, folder); err != nil {
				folder = "internal/" + folder
			}
			require.DirExists(t, "../../"+folder)
			rows[folder] = row
		}
	}
	return rows
}

// folderOf returns the first two steps of a path.
func folderOf(name string) string { return path.Join(strings.SplitN(name, "/", 3)[:2]...) }

// roleOf returns the role that a path belongs to, or "".
func roleOf(name string) string {
	rest, isRole := strings.CutPrefix(name, "internal/role/")
	if !isRole {
		return ""
	}
	role, _, _ := strings.Cut(rest, "/")
	return role
}

// eachImport visits the module's packages that a file imports.
func eachImport(t *testing.T, file string, visit func(name string)) {
	source, err := fs.ReadFile(root, file)
	require.NoError(t, err)
	parsed, err := parser.ParseFile(token.NewFileSet(), file, source, parser.ImportsOnly)
	require.NoError(t, err)
	for _, spec := range parsed.Imports {
		name, err := strconv.Unquote(spec.Path.Value)
		require.NoError(t, err)
		if name, ours := strings.CutPrefix(name, module); ours {
			visit(name)
		}
	}
}

func TestImportsFollowTheArchitecturePage(t *testing.T) {
	relay, outside, imports := table(t, "Folder"), table(t, "Outside the relay"), 0
	check := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		from := folderOf(file)
		row, inRelay := relay[from]
		if !inRelay {
			assert.Contains(t, outside, from, "the page does not list the folder")
		}
		eachImport(t, file, func(name string) {
			imports++
			to := folderOf(name)
			if target, listed := relay[to]; inRelay {
				assert.True(t, listed && target >= row, "%s imports %s, which is not in its row or below", file, to)
				assert.False(t, roleOf(file) != "" && roleOf(name) != "" && roleOf(file) != roleOf(name), "%s imports another role, %s", file, name)
			} else if slices.Contains(simulator, from) {
				assert.Contains(t, simulator, to, "%s is part of the simulator", file)
			}
		})
		return nil
	}
	require.NoError(t, fs.WalkDir(root, "cmd", check))
	require.NoError(t, fs.WalkDir(root, "internal", check))
	require.Positive(t, imports)
}

func TestALeadersJobImportsOnlyTheJobsThatThePageLists(t *testing.T) {
	const sequencer = "internal/role/sequencer/"
	mayImport := map[string][]string{}
	for _, cells := range rowsOf(t, "Leader's job") {
		job := namesIn(cells[0])[0]
		require.DirExists(t, "../../"+sequencer+job)
		mayImport[job] = namesIn(cells[2])
	}
	require.NoError(t, fs.WalkDir(root, path.Clean(sequencer), func(file string, _ fs.DirEntry, err error) error {
		from, _, nested := strings.Cut(strings.TrimPrefix(file, sequencer), "/")
		if err != nil || !nested || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		eachImport(t, file, func(name string) {
			to, _, _ := strings.Cut(strings.TrimPrefix(name, sequencer), "/")
			if _, isJob := mayImport[to]; isJob && to != from {
				assert.Contains(t, mayImport[from], to, "%s imports another job", file)
			} else if to == "leading" {
				assert.Contains(t, mayImport, from, "%s takes a term, and the page does not list it as a job", file)
			}
		})
		return nil
	}))
}
