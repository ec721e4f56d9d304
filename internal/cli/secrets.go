package cli

import (
	"errors"
	"fmt"
	"log/slog"

	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/node"
	"driftwood.example/driftwood/internal/system/secret"
)

// An admin password below shortPassword characters is worth a warning.
const shortPassword = 12

func (c *serveCommand) readSecrets(log *slog.Logger) (s node.Secrets, err error) {
	if s.AdminPassword, err = secret.Read("DRIFTWOOD_ADMIN_PASSWORD", c.AdminPasswordFile); err != nil {
		return s, err
	}
	if s.AdminPassword != "" && len(s.AdminPassword) < shortPassword {
		log.Warn("the admin password is short enough to be guessed: use one such as the output of `openssl rand -hex 16`")
	}
	if c.ClusterListen == "" {
		return s, nil
	}
	if s.PreviousClusterSecret, err = secret.Read("DRIFTWOOD_PREVIOUS_CLUSTER_SECRET", c.PreviousClusterSecretFile); err != nil {
		return s, err
	}
	if s.PreviousClusterSecret != "" {
		log.Warn("the previous cluster secret is still accepted: drop it once every node has the new one")
	}
	s.ClusterSecret, err = secret.Read("DRIFTWOOD_CLUSTER_SECRET", c.ClusterSecretFile)
	if err == nil && len(s.ClusterSecret) < rpc.MinSecretLength {
		return s, fmt.Errorf("a cluster needs a secret of %d characters or more: set DRIFTWOOD_CLUSTER_SECRET to the same value on every node, such as the output of `openssl rand -hex 32`", rpc.MinSecretLength)
	}
	return s, err
}

// reload reads the files of the certificate and the secrets again. What is wrong with one leaves the old in use.
func (c *serveCommand) reload(n *node.Node, config *node.Config) {
	if config.Certificate != nil {
		config.Certificate.Reload()
	}
	if err := c.reloadSecrets(n, config); err != nil {
		config.Log.Error("keeping the old secrets", "problem", err)
	} else {
		config.Log.Info("the files of the secrets were read again")
	}
}

func (c *serveCommand) reloadSecrets(n *node.Node, config *node.Config) error {
	secrets, err := c.readSecrets(config.Log)
	if err != nil {
		return err
	}
	if secrets.AdminPassword == "" && config.Secrets.AdminPassword != "" {
		return errors.New("--admin-password-file is empty")
	}
	if err := n.UseSecrets(secrets); err != nil {
		return err
	}
	config.Secrets = secrets
	return nil
}
