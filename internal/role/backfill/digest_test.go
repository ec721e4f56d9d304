package backfill

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

type oneFile []byte

func (f oneFile) ReadSegment(_ context.Context, _ *model.Segment, _ []model.NodeID, offset, length uint32) ([]byte, error) {
	return f[offset:][:length], nil
}

func TestADigestHasATakedownWhereItsFileStillHasARedactedDelete(t *testing.T) {
	var rows records.Builder
	rows.Add(&jetstream.Row{Seq: model.FirstLogRow + 1, Kind: jetstream.DeleteRow, DID: []byte("did"), Collection: []byte("notes"), Rkey: []byte("k")})
	f := control.PlacedFile{Share: model.SeqRange{Last: control.NoEnd}}
	keeper := &tidier{Keeper: &Keeper{library: newLibrary(nil, nil, oneFile(rows.Finish(&f.KeptFile)), 1<<20)}}
	keeper.redactions.Store(&redactions{made: 1, accounts: map[string]uint64{"did": 1}})
	state := &control.KeptList{Keeping: model.Keeping{Scopes: []model.Scope{{Pattern: model.AllCollections, Since: model.FirstLogRow}}}}
	state.Bounds.Redactions.Made = 1
	excerpts, err := keeper.find(t.Context(), []control.PlacedFile{f}, func(*records.Page) bool { return true })
	require.NoError(t, err)
	require.NoError(t, keeper.addRare(t.Context(), state, excerpts[0], &rows))

	digest := rows.Finish(&f.KeptFile)
	directory, err := records.ParseDirectory(digest[:f.HeadSize], f.Size)
	require.NoError(t, err)
	var topics []string
	for _, p := range directory.Pages {
		topics = append(topics, p.Topic)
	}
	require.ElementsMatch(t, []string{records.RostersTopic, "#account"}, topics)
}
