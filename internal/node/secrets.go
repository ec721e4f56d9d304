package node

import "driftwood.example/driftwood/internal/cluster/model"

// Secrets are those of a node. A lone one has only the first.
type Secrets struct {
	AdminPassword, ClusterSecret string
	PreviousClusterSecret        string // only during a rotation
}

func (s Secrets) previous() []string { return model.Without([]string{s.PreviousClusterSecret}, "") }

// UseSecrets replaces those that the node was opened with. Calls must not overlap.
func (n *Node) UseSecrets(s Secrets) error {
	if s.ClusterSecret != n.Secrets.ClusterSecret || s.PreviousClusterSecret != n.Secrets.PreviousClusterSecret {
		if err := n.net.UseSecret(s.ClusterSecret, s.previous()...); err != nil {
			return err
		}
	}
	n.Secrets = s
	n.credentials.Set(s.AdminPassword, s.ClusterSecret)
	return nil
}
