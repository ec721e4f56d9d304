package atptest

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// RequireSampleRecords checks that messages of the records feed are those that Jetstream gave
// for the sample, in each account's order. Each server has times and seqs of its own.
func RequireSampleRecords(tb testing.TB, messages []string) {
	tb.Helper()
	want := strings.Split(strings.TrimSpace(string(SharedFile(tb, "firehose-sample/expected_v1.jsonl"))), "\n")
	require.Len(tb, messages, len(want))
	require.Equal(tb, recordsByAccount(tb, want), recordsByAccount(tb, messages))
}

func recordsByAccount(tb testing.TB, messages []string) map[any][]any {
	accounts := map[any][]any{}
	for _, text := range messages {
		var message map[string]any
		require.NoError(tb, json.Unmarshal([]byte(text), &message))
		kind, _ := message["kind"].(string)
		body, _ := message[kind].(map[string]any)
		delete(body, "seq")
		delete(message, "time_us")
		delete(message, "cursor")
		accounts[message["did"]] = append(accounts[message["did"]], message)
	}
	return accounts
}
