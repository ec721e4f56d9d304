package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/system/volume"
)

func TestRecordOutlivesACrashInItsNextSave(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "data")
	first, err := Open(path)
	require.NoError(t, err)
	require.NotZero(t, first.Record().Node)
	require.NoError(t, first.Update(func(r *Record) { r.Cluster, r.FirstSeq = 1<<63, 1<<53-1 }))
	_, err = Open(path)
	require.ErrorContains(t, err, "another driftwood is using")
	require.NoError(t, first.Close())
	require.NoError(t, os.WriteFile(first.Path(recordName+volume.DraftSuffix), []byte(`{"form`), 0o600))

	second, err := Open(path)
	require.NoError(t, err)
	require.Equal(t, first.Record(), second.Record())
	require.NoError(t, second.Close())
}

func TestFoldersThatAreRefusedAreLeftAsTheyWere(t *testing.T) {
	for _, c := range []struct{ name, text, problem string }{
		{"notes.txt", "mine", "not a driftwood data folder"},
		{recordName, `{"format": 99,"node":7}`, "run a newer driftwood"},
		{recordName, `{"name":"a package"}`, "was not written by driftwood"},
		{recordName, "", "cannot read"},
	} {
		file := filepath.Join(t.TempDir(), c.name)
		require.NoError(t, os.WriteFile(file, []byte(c.text), 0o600))
		_, err := Open(filepath.Dir(file))
		require.ErrorContains(t, err, c.problem)
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, c.text, string(text))
	}
}

func TestTheSequencersOwnDiskMayBeMountedBeforeTheFirstStart(t *testing.T) {
	path := t.TempDir()
	disk := filepath.Join(path, SequencerFolder)
	require.NoError(t, os.MkdirAll(filepath.Join(disk, "lost+found"), 0o700))
	require.NoError(t, os.Mkdir(filepath.Join(disk, "state"), 0o700))
	_, err := Open(path)
	require.ErrorContains(t, err, "not a driftwood data folder", "it has another node's state")

	require.NoError(t, os.Remove(filepath.Join(disk, "state")))
	dir, err := Open(path)
	require.NoError(t, err)
	require.NoError(t, dir.Close())
}
