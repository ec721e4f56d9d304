package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
)

// MinSecretLength is the fewest characters in a cluster secret.
const MinSecretLength = 16

// stretchRounds slows the guessing of a weak secret from the public key.
const stretchRounds = 100_000

// keys are those of the secrets that are in use, until they are retired.
type keys struct {
	tls    *tls.Config
	inUse  context.Context
	retire context.CancelFunc
}

func newKeys(config *tls.Config) *keys {
	inUse, retire := context.WithCancel(context.Background())
	return &keys{config, inUse, retire}
}

// bind ends a connection once the keys that it was made with are retired.
func (k *keys) bind(conn *mux.Conn) *mux.Conn {
	stop := context.AfterFunc(k.inUse, func() { conn.Close() })
	context.AfterFunc(conn.Context(), func() { stop() })
	return conn
}

// tlsConfig derives a key pair from each secret: the current one and, during a
// rotation, the previous one. A node proves that it holds the current key, in a
// certificate that the previous key has signed. It accepts a peer whose key is one
// of its own or is signed by one, so nodes one step apart in a rotation agree.
// Names and dates play no part, so a wrong clock cannot split the cluster.
func tlsConfig(secrets ...string) (*tls.Config, error) {
	var keys []ed25519.PrivateKey
	for _, secret := range secrets {
		if len(secret) < MinSecretLength {
			return nil, fmt.Errorf("the cluster secret needs at least %d characters", MinSecretLength)
		}
		seed, err := pbkdf2.Key(sha256.New, secret, []byte("driftwood cluster key v1"), stretchRounds, ed25519.SeedSize)
		if err != nil {
			return nil, err
		}
		keys = append(keys, ed25519.NewKeyFromSeed(seed))
	}
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, keys[0].Public(), keys[len(keys)-1])
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: keys[0]}},
		NextProtos:             []string{mux.Protocol, oldProtocol},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection pins the keys instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !vouchFor(keys, state.PeerCertificates[0]) {
				return errors.New("the peer has another cluster secret: give every node the same DRIFTWOOD_CLUSTER_SECRET")
			}
			return nil
		},
	}, nil
}

func vouchFor(keys []ed25519.PrivateKey, peer *x509.Certificate) bool {
	for _, key := range keys {
		public := key.Public().(ed25519.PublicKey)
		if public.Equal(peer.PublicKey) || ed25519.Verify(public, peer.RawTBSCertificate, peer.Signature) {
			return true
		}
	}
	return false
}
