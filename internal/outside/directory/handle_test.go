package directory

import (
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
)

func TestAHandleIsTheFirstThatTheAccountsOwnDocumentClaims(t *testing.T) {
	account := atptest.NewAccount("alice")
	document := strings.Replace(string(account.Document("https://pds.example")), `"alsoKnownAs":[]`, `"alsoKnownAs":["x.test","at://Alice.test","at://bob.test"]`, 1)
	client := serve(t, answering(200, document))
	for did, want := range map[string]string{account.DID: "alice.test", atptest.NewAccount("other").DID: ""} {
		handle, err := client.Handle(t.Context(), syntax.DID(did))
		require.NoError(t, err)
		require.Equal(t, want, handle)
	}
	_, err := serve(t, answering(500, "")).Handle(t.Context(), syntax.DID(account.DID))
	require.Error(t, err)
}
