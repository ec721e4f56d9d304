package verify_test

import (
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/repo"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/test/atptest"
)

// BenchmarkFrame times a frame's whole path through this layer. Each case cycles
// through different frames, so that branch prediction cannot learn one.
func BenchmarkFrame(b *testing.B) {
	account, records := accountWith(20_000)
	scattered := func(i, count int) []atptest.Write {
		writes := make([]atptest.Write, count)
		for j := range writes {
			key := (i*count + j) * 7919 % len(records)
			writes[j] = atptest.Write{Path: records[key].Path + "x", Record: atptest.Record(strings.Repeat(records[key].Path, 6))}
		}
		return writes
	}
	for _, c := range []struct {
		name   string
		frames int
		writes func(i int) []atptest.Write
	}{
		{"1op", 500, func(i int) []atptest.Write { return scattered(i, 1) }},
		{"200ops", 10, func(i int) []atptest.Write { return scattered(i+10, 200) }},
		{"1MB", 3, func(i int) []atptest.Write {
			return []atptest.Write{{Path: records[i].Path, Record: make([]byte, 1_000_000)}}
		}},
	} {
		commits, frames := make([]*atptest.Commit, c.frames), make([][]byte, c.frames)
		for i := range frames {
			commits[i] = account.Commit(c.writes(i)...)
			frames[i] = commits[i].Frame(1)
		}
		b.Run(c.name+"/whole", func(b *testing.B) { timeFrames(b, frames, account.Key, verifier.Events) })
		b.Run(c.name+"/without-signature", func(b *testing.B) { timeFrames(b, frames, account.Key, verifier.WithoutSignatures) })
		b.Run(c.name+"/indigo-without-signature", func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				if _, err := repo.VerifyCommitMessage(b.Context(), commits[i%len(commits)].Message); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// timeFrames checks the frames in groups, as a busy relay does.
func timeFrames(b *testing.B, frames [][]byte, key sig.Key, check func([]verify.Job, time.Time)) {
	b.ReportAllocs()
	var out []byte
	jobs, total := make([]verify.Job, 0, min(64, len(frames))), 0
	for i := 0; b.Loop(); i++ {
		ev, err := event.Parse(frames[i%len(frames)])
		if err != nil {
			b.Fatal(err)
		}
		total += len(frames[i%len(frames)])
		jobs = append(jobs, verify.Job{Event: ev, Key: key})
		if len(jobs) < cap(jobs) {
			continue
		}
		check(jobs, time.Now())
		for _, job := range jobs {
			if job.Err != nil {
				b.Fatal(job.Err)
			}
			out, _ = job.Event.AppendCanonical(out[:0], job.Event.Time)
		}
		jobs = jobs[:0]
	}
	b.ReportMetric(float64(total)/float64(b.N), "bytes/frame")
}
