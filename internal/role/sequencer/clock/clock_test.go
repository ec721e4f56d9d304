package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

const silent = time.Duration(-1)

var truth = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// voices takes the errors of the own clock, the directory and the hosts.
func voices(errors ...time.Duration) (v Voices) {
	readings := make([]model.Reading, len(errors))
	for i, off := range errors {
		if off != silent {
			readings[i] = model.Read(truth.Add(off), truth)
		}
	}
	return Voices{Own: readings[0], Directory: readings[1], Hosts: readings[2:]}
}

func TestWhichTimeIsProved(t *testing.T) {
	const none, h, s = silent, time.Hour, time.Second
	for name, c := range map[string]struct {
		voices Voices
		want   time.Duration
	}{
		"the clock is finer than the directory":      {voices(0, -s), 0},
		"a clock alone":                              {voices(0, silent), none},
		"a directory alone, R133":                    {voices(0, h), none},
		"a host bears the clock out in an outage":    {voices(0, silent, s, silent), 0},
		"a wrong directory is outvoted":              {voices(0, h, 0), 0},
		"a fast clock is outvoted":                   {voices(h, 0, s, h+2*model.MaxSkew), 0},
		"a host shares the clock's fault":            {voices(h, 0, h, 0, 0), 0},
		"two against two":                            {voices(h, 0, h, 0), none},
		"hosts set no time of their own":             {voices(0, silent, h, h, h), none},
		"most hosts refute the clock":                {voices(h, silent, h, 0, 0, 0), none},
		"hosts that are each wrong in their own way": {voices(0, silent, 0, h, -h), 0},
		"half a minute off, with no host":            {voices(30*s, 0), 30 * s},
		"half a minute off, with one":                {voices(30*s, 0, 0), 0},
	} {
		got := none
		if proof := c.voices.Prove(truth); !proof.IsZero() {
			got = proof.On(truth).Sub(truth)
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestOneWrongVoiceNeverMovesTheTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		errors := make([]time.Duration, 2+random.IntN(4))
		for i := range errors {
			if errors[i] = time.Duration(random.Int64N(int64(Sharp))); i > 0 && random.IntN(3) == 0 {
				errors[i] = silent
			}
		}
		errors[random.IntN(len(errors))] = (2 * model.MaxSkew << random.IntN(20)) * time.Duration(1-2*random.IntN(2))
		if proof := voices(errors...).Prove(truth); !proof.IsZero() {
			require.WithinDuration(t, truth, proof.On(truth), Sharp, "%v", errors)
		}
	}
}

func TestTheTimeRunsOnAndStepsOnlyByAProof(t *testing.T) {
	var clock Clock
	shows := func(at time.Time, want time.Time, trust Trust) {
		t.Helper()
		got, gotStanding := clock.Now(at)
		require.Equal(t, want, got)
		require.Equal(t, trust, gotStanding)
	}
	clock.Take(voices(0, time.Hour).Prove(truth), truth)
	shows(truth, truth, Unknown)
	clock.Assume(truth)
	shows(truth, truth, Assumed)

	clock.Take(voices(0, time.Hour, time.Hour).Prove(truth), truth)
	clock.Assume(truth)
	shows(truth.Add(time.Minute), truth.Add(time.Hour+time.Minute), Proved)
	require.False(t, clock.Leapt(truth))

	clock.Take(voices(0, time.Hour+time.Second, time.Hour).Prove(truth), truth)
	clock.Take(voices(time.Hour+40*time.Second, time.Hour).Prove(truth), truth)
	clock.Take(voices(0, silent).Prove(truth), truth)
	shows(truth, truth.Add(time.Hour), Proved)

	clock.Take(voices(0, 0).Prove(truth), truth)
	shows(truth, truth, Proved)
}
