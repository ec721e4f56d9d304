package harness

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
)

// RelaySample starts a relay, and passes the 150 recorded frames of the public network through it.
// It returns the relay, what the host sent, and the relay's feed, once that has as many events.
func RelaySample(t *testing.T, flags ...string) (relay *Node, sent, relayed History) {
	t.Helper()
	var documents map[string]object
	require.NoError(t, json.Unmarshal(atptest.SharedFile(t, "firehose-sample/did_docs.json"), &documents))

	directory, host := NewDirectory(t), NewHost(t)
	for _, frame := range atptest.SampleFrames(t) {
		did := host.Send(t, frame, nil).DID
		// One account has no recorded document, and sends nothing that is signed.
		standIn := atptest.NewAccount(did)
		standIn.DID = did
		var document object
		require.NoError(t, json.Unmarshal(standIn.Document(host.URL), &document))
		if recorded, ok := documents[did]; ok {
			// Only the keys are taken, so that nothing leads to a real host.
			document["verificationMethod"] = recorded["verificationMethod"]
		}
		text, err := json.Marshal(document)
		require.NoError(t, err)
		directory.Publish(did, text)
	}

	relay, sent = StartRelay(t, directory.URL, 1, flags...)[0], host.Sent()
	require.NoError(t, relay.RequestCrawl(t.Context(), host.Name))
	return relay, sent, Subscribe(t, relay.URL, 0).Await(t, "the sample", func(h History) bool { return len(h) >= len(sent) })
}
