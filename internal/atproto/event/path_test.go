package event

import (
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/require"
)

func FuzzPathAgreesWithIndigo(f *testing.F) {
	for _, path := range []string{
		"app.bsky.feed.post/3n6ct5ujevs2q", "a.0-b.c/._:~-", "a.b/c", "a.b.c/..", "a.b.c/d/e", "a.b.c", "a.b-.c/d", "a.b.c-d/e", "a.b.@/[",
		"a.b.c/" + strings.Repeat("k", 513), "a.b." + strings.Repeat("c", 64) + "/k", strings.Repeat("a.", 159) + "b/k",
	} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		_, _, err := syntax.ParseRepoPath(path)
		require.Equal(t, err == nil, ValidPath([]byte(path)))
	})
}

func BenchmarkPath(b *testing.B) {
	const path = "app.bsky.feed.post/3n6ct5ujevs2q"
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			ValidPath([]byte(path))
		}
	})
	b.Run("indigo", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = syntax.ParseRepoPath(path)
		}
	})
}
