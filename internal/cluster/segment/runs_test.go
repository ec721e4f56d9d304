package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAFileDescribesItselfAsRunsOfSeqs(t *testing.T) {
	var writer Writer
	for _, seq := range []model.Seq{5, 6, 7, 8, 9, 100, 101, 102, 200, 201} { // two to a block
		writer.Add(Event{Seq: seq, Wall: 10 * seq, StoredEvent: model.StoredEvent{After: make([]byte, blockBytes/2)}})
	}
	file := writer.Finish()
	read := func(span Span) ([]byte, error) { return span.In(file, 0), nil }
	runs, err := Runs(7, uint32(len(file)), read)
	require.NoError(t, err)
	var found [][5]int64
	for _, run := range runs {
		found = append(found, [5]int64{run.After, run.Last, run.FileLast, run.FirstMicros, run.LastMicros})
	}
	require.Equal(t, [][5]int64{{4, 9, 201, 50, 90}, {99, 102, 201, 1000, 1020}, {199, 201, 201, 2000, 2010}}, found)

	index, err := ParseIndex(file)
	require.NoError(t, err)
	file[index.Blocks[0].Records.Offset+9] ^= 1
	runs, err = Runs(7, uint32(len(file)), read)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Len(t, runs, 3, "a damaged block costs only its own events")
	require.EqualValues(t, 6, runs[0].After)

	for _, size := range []int{0, HeaderSize, len(file) - 1} {
		_, err = Runs(7, uint32(size), read)
		require.ErrorIs(t, err, ErrCorrupt, "a copy of %d bytes is not whole", size)
	}
}
