package sig_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood.example/driftwood/internal/atproto/sig"
)

func signAll(curve string, seeds []uint64) []signed {
	all, known := make([]signed, len(seeds)), map[uint64]signed{}
	for i, seed := range seeds {
		if _, ok := known[seed]; !ok {
			known[seed] = sign(curve, seed)
		}
		all[i] = known[seed]
	}
	return all
}

// groupSize is that of a busy relay.
const groupSize = 64

func verifyAll(b *testing.B, verifier *sig.Verifier, all []signed) {
	for group := range slices.Chunk(all, groupSize) {
		checks := make([]sig.Check, len(group))
		for i, s := range group {
			checks[i] = sig.Check{Key: s.key, Digest: s.digest, Signature: s.signature}
		}
		verifier.VerifyAll(checks)
		if slices.ContainsFunc(checks, func(c sig.Check) bool { return !c.Valid }) {
			b.Fatal("a good signature was refused")
		}
	}
}

func reportPerSignature(b *testing.B, count int) {
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*count), "µs/signature")
}

func BenchmarkVerify(b *testing.B) {
	seeds := make([]uint64, 1000)
	for i := range seeds {
		seeds[i] = uint64(i)
	}
	for _, curve := range []string{"k256", "p256"} {
		all := signAll(curve, seeds)
		b.Run(curve+"/new", func(b *testing.B) {
			for b.Loop() {
				verifyAll(b, sig.NewVerifier(), all)
			}
			reportPerSignature(b, len(all))
		})
		b.Run(curve+"/cached", func(b *testing.B) {
			verifier := sig.NewVerifier()
			verifyAll(b, verifier, slices.Repeat(all, 4))
			for b.Loop() {
				verifyAll(b, verifier, all)
			}
			reportPerSignature(b, len(all))
		})
	}
}

// BenchmarkZipf starts cold and draws from 15 million accounts, each with a
// probability near 1/rank.
func BenchmarkZipf(b *testing.B) {
	random, seeds := rand.New(rand.NewPCG(1, 1)), make([]uint64, 300_000)
	for i := range seeds {
		seeds[i] = uint64(math.Pow(15e6, random.Float64()))
	}
	all := signAll("k256", seeds)
	for b.Loop() {
		verifyAll(b, sig.NewVerifier(), all)
	}
	reportPerSignature(b, len(all))
}
