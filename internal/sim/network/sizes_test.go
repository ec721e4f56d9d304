package network_test

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/ipfs/go-cid"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/test/testkit"
)

const sampleFrames = 150

// forms returns each commit whole, without its tree nodes, and as Jetstream's JSON.
func forms(t *testing.T, frames [][]byte) (out [3][][]byte) {
	for _, whole := range frames {
		header, err := frame.ReadHeader(whole)
		require.NoError(t, err)
		if header.Kind != record.Commit {
			continue
		}
		var commit atproto.SyncSubscribeRepos_Commit
		require.NoError(t, commit.UnmarshalCBOR(bytes.NewReader(header.Body)))
		var kept []byte
		blocks := map[cid.Cid][]byte{}
		for rest := []byte(commit.Blocks); len(rest) > 0; {
			length, n := binary.Uvarint(rest)
			section := rest[:n+int(length)]
			rest = rest[len(section):]
			if size, id, err := cid.CidFromBytes(section[n:]); err == nil {
				blocks[id] = section[n+size:]
				if bytes.HasPrefix(blocks[id], []byte("\xa2\x61e")) {
					continue
				}
			}
			kept = append(kept, section...)
		}
		commit.Blocks = kept
		bare := bytes.NewBuffer(slices.Clone(whole[:len(whole)-len(header.Body)]))
		require.NoError(t, commit.MarshalCBOR(bare))
		out[0], out[1], out[2] = append(out[0], whole), append(out[1], bare.Bytes()), append(out[2], asJSON(t, &commit, blocks))
	}
	return out
}

func asJSON(t *testing.T, commit *atproto.SyncSubscribeRepos_Commit, blocks map[cid.Cid][]byte) (lines []byte) {
	for _, op := range commit.Ops {
		collection, rkey, _ := strings.Cut(op.Path, "/")
		body := map[string]any{"rev": commit.Rev, "operation": op.Action, "collection": collection, "rkey": rkey}
		if op.Cid != nil {
			value, err := atdata.UnmarshalCBOR(blocks[cid.Cid(*op.Cid)])
			require.NoError(t, err)
			again, err := atdata.MarshalCBOR(value)
			require.NoError(t, err)
			require.Equal(t, blocks[cid.Cid(*op.Cid)], again, "the record is not canonical")
			body["record"], body["cid"] = value, op.Cid.String()
		}
		moment, err := time.Parse(time.RFC3339, commit.Time)
		require.NoError(t, err)
		line, err := json.Marshal(map[string]any{"did": commit.Repo, "time_us": moment.UnixMicro(), "kind": "commit", "commit": body})
		require.NoError(t, err)
		lines = append(lines, line...)
	}
	return lines
}

// sizes returns the mean bytes of a message: plain, deflated alone, deflated with those before it, and in zstd with its group.
func sizes(t *testing.T, messages [][]byte, group int) (mean [4]float64) {
	var alone, streamed bytes.Buffer
	single, _ := flate.NewWriter(nil, flate.DefaultCompression)
	stream, _ := flate.NewWriter(&streamed, flate.DefaultCompression)
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	for _, message := range messages {
		single.Reset(&alone)
		for _, w := range []*flate.Writer{single, stream} {
			_, _ = w.Write(message)
			require.NoError(t, w.Flush())
		}
		mean[0] += float64(len(message))
	}
	mean[1], mean[2] = float64(alone.Len()), float64(streamed.Len())
	for together := range slices.Chunk(messages, group) {
		mean[3] += float64(len(encoder.EncodeAll(slices.Concat(together...), nil)))
	}
	for i := range mean {
		mean[i] /= float64(len(messages))
	}
	return mean
}

func TestFramesHaveTheSizesOfThePublicNetwork(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile(testkit.Shared(t, "firehose-sample", "frames.bin"))
	require.NoError(t, err)
	var sample, simulated [][]byte
	for len(file) > 0 {
		end := 4 + binary.LittleEndian.Uint32(file)
		sample, file = append(sample, file[4:end]), file[end:]
	}
	s, err := scenario.Parse([]byte("network: {hosts: 100, accounts: 15000000}\nload: {rate: 450, duration: 2s}"))
	require.NoError(t, err)
	frames, err := network.Frames(s, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	require.NoError(t, err)
	simulated = slices.Collect(frames)

	want, got := forms(t, sample), forms(t, simulated)
	for i, form := range []string{"whole", "without tree nodes", "JSON"} {
		public, ours := sizes(t, want[i], sampleFrames), sizes(t, got[i], sampleFrames)
		t.Logf("%s: %.0f in the sample, %.0f simulated", form, public, ours)
		assert.InEpsilonSlice(t, public[:], ours[:], 0.1, form)
	}
	inOnePiece := sizes(t, got[0], len(simulated))[3]
	assert.InEpsilon(t, sizes(t, want[0], sampleFrames)[3], inOnePiece, 0.15, "a long window finds hashes that accounts share")
}
