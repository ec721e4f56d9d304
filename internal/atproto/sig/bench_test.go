package sig_test

import (
	"math"
	"math/rand/v2"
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

func verifyAll(b *testing.B, verifier *sig.Verifier, all []signed) {
	for i := range all {
		if err := verifier.Verify(all[i].key, all[i].digest, all[i].signature); err != nil {
			b.Fatal(err)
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
			verifyAll(b, verifier, append(all, all...))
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
