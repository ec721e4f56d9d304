// Package docs checks that the manual's links lead somewhere, and that it names every metric and flag.
package docs

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	root        = os.DirFS("../..")
	fenced      = regexp.MustCompile("(?s)```.*?```")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // with no colon, so not a URL
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

// prose returns a page without its blocks of code.
func prose(t *testing.T, root fs.FS, page string) string {
	text, err := fs.ReadFile(root, page)
	require.NoError(t, err)
	return fenced.ReplaceAllString(string(text), "")
}

// captures returns the first group of each match.
func captures(pattern *regexp.Regexp, text string) (found []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func glob(t *testing.T, root fs.FS, patterns ...string) (files []string) {
	for _, pattern := range patterns {
		matches, err := fs.Glob(root, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		files = append(files, matches...)
	}
	return files
}

// anchors names a page's headings as GitHub does.
func anchors(t *testing.T, root fs.FS, page string) (names []string) {
	for _, title := range captures(heading, prose(t, root, page)) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title), ""), " ", "-"))
	}
	return names
}

func TestLinksAndAnchorsResolve(t *testing.T) {
	checkLinks(t, root, "*.md", "*/*.md", "experiments/*/*.md", "journal/bugs/*.md")
}

func TestLinksResolveInAReleaseArchive(t *testing.T) {
	folder := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "../../deploy/package.sh", "manual", folder).CombinedOutput()
	require.NoError(t, err, "%s", output)
	checkLinks(t, os.DirFS(folder), "*.md", "*/*.md")
}

func checkLinks(t *testing.T, root fs.FS, patterns ...string) {
	for _, page := range glob(t, root, patterns...) {
		for _, target := range captures(link, prose(t, root, page)) {
			name, anchor, _ := strings.Cut(target, "#")
			file := page
			if name != "" {
				file = path.Join(path.Dir(page), name)
			}
			_, err := fs.Stat(root, file)
			if assert.NoError(t, err, "%s links to %s", page, target) && anchor != "" {
				assert.Contains(t, anchors(t, root, file), anchor, "%s links to %s", page, target)
			}
		}
	}
}

func TestTheReadmeListsEveryPage(t *testing.T) {
	assert.Subset(t, captures(link, prose(t, root, "README.md")), glob(t, root, "docs/*.md"))
}
