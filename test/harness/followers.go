package harness

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// NewFollower prepares a follower of a node, or of another follower. It has no secret, and no key yet.
func NewFollower(t *testing.T, parent *Node) *Node {
	t.Helper()
	f := NewNode(t, "")
	f.Follows, f.Env = parent.URL, nil
	return f
}

// KeyFile is a follower's.
func (n *Node) KeyFile() string { return n.Data + ".key" }

// GetKey has a node of the origin make a follower's key, and stores that.
func (n *Node) GetKey(t *testing.T, origin *Node, name string) {
	t.Helper()
	key, err := origin.AddFollowersKey(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(n.KeyFile(), []byte(key+"\n"), 0o600))
}
