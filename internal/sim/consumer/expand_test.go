package consumer

import (
	"bytes"
	"compress/flate"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func deflated(t *testing.T, messages []string) (sent [][]byte) {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestCompression)
	for _, message := range messages {
		_, _ = w.Write([]byte(message))
		require.NoError(t, w.Flush())
		sent = append(sent, bytes.Clone(out.Bytes()[:out.Len()-4]))
		out.Reset()
	}
	return sent
}

func requireInflates(t *testing.T, messages []string, sent [][]byte) {
	var f inflater
	for i, message := range sent {
		got, err := f.expand(message)
		require.NoError(t, err)
		require.Equal(t, messages[i], string(got))
	}
}

func TestSharedResultsDependOnTheHistory(t *testing.T) {
	a, b := "the quick brown fox jumps over a lazy dog", "pack my box with five dozen liquor jugs!!"
	first, second := deflated(t, []string{a, a}), deflated(t, []string{b, b})
	require.Equal(t, first[1], second[1], "both only refer back")
	requireInflates(t, []string{a, a}, first)
	requireInflates(t, []string{b, b}, second)
}

func TestInflatesAcrossManyWindows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var messages []string
	for range 500 {
		messages = append(messages, strings.Repeat(fmt.Sprint(random.IntN(40)*7919, " "), 1+random.IntN(1<<random.IntN(14))))
	}
	sent := deflated(t, messages)
	requireInflates(t, messages, sent)
	requireInflates(t, messages, sent)
}
