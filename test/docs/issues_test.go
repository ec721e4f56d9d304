package docs

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTheKnownIssuesInBoldAreThoseWithATest(t *testing.T) {
	marked := regexp.MustCompile(`OpenBug\([\w.]+, "([^"]+)"`)
	var tested []string
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == "node_modules" {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		tested = append(tested, captures(marked, string(source))...)
		return err
	}))
	_, issues, _ := strings.Cut(prose(t, root, "README.md"), "## Known issues")
	listed := captures(regexp.MustCompile(`\*\*(.+?)\*\*`), issues)
	require.NotEmpty(t, tested)
	assert.Subset(t, listed, tested, "the README lacks an open bug")
	assert.Subset(t, tested, listed, "an open bug has no test")
}
