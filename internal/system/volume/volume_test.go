package volume

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementsThatOverlapEachLeaveAWholeFile(t *testing.T) {
	folder := t.TempDir()
	path := filepath.Join(folder, "relay.backup")
	require.NoError(t, os.WriteFile(path+DraftSuffix, []byte("what a crash has left, which is longer than either"), 0o600))
	requireHolds := func(text string) {
		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, text, string(got))
	}
	write := func(w io.Writer, text string) error {
		_, err := io.WriteString(w, text)
		return err
	}
	require.NoError(t, Replace(path, func(slow io.Writer) error {
		require.NoError(t, write(slow, "the slow "))
		require.NoError(t, Replace(path, func(quick io.Writer) error { return write(quick, "the quick one") }))
		require.ErrorIs(t, Replace(path, func(io.Writer) error { return io.ErrUnexpectedEOF }), io.ErrUnexpectedEOF)
		requireHolds("the quick one")
		return write(slow, "one")
	}))
	requireHolds("the slow one")
	left, err := os.ReadDir(folder)
	require.NoError(t, err)
	require.Len(t, left, 1)
}

func TestAFailedRenameLeavesNoDraft(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "folder")
	require.NoError(t, os.Mkdir(folder, 0o700))
	require.Error(t, Replace(folder, func(io.Writer) error { return nil }))
	require.NoFileExists(t, folder+DraftSuffix)
}
