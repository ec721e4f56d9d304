package rpc

import (
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// MinSecretLength is the fewest characters in a cluster secret.
const MinSecretLength = 16

// stretchRounds slows the guessing of a weak secret from the public key.
const stretchRounds = 100_000

// tlsConfig derives one key pair from the secret. Each end proves that it holds
// the private key, and accepts a peer with that key alone. Names and dates play
// no part, so a wrong clock cannot split the cluster.
func tlsConfig(secret string) (*tls.Config, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the cluster secret needs at least %d characters", MinSecretLength)
	}
	seed, err := pbkdf2.Key(sha256.New, secret, []byte("driftwood cluster key v1"), stretchRounds, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	public := key.Public().(ed25519.PublicKey)
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection pins the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !public.Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("the peer has another cluster secret: give every node the same DRIFTWOOD_CLUSTER_SECRET")
			}
			return nil
		},
	}, nil
}
