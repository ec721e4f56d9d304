// Package atptest makes accounts, signed frames and exports for tests. It is
// built on indigo, so that what it makes does not depend on the code under test.
// Its functions panic on errors, which only a faulty test can cause.
package atptest

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/repo/mst"
	gocid "github.com/ipfs/go-cid"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
)

// Account is a repository and its signing key. It is not safe for concurrent use.
type Account struct {
	// DID is a did:plc derived from the name. Change it before the first commit.
	DID string
	// Key is the public half of the current signing key.
	Key sig.Key
	// Now gives revs and the time of frames. Revs rise even if it does not.
	Now func() time.Time
	// Head is the newest commit; zero before the first.
	Head verify.Head
	// CommitBlock is the block that Head names.
	CommitBlock []byte

	private atcrypto.PrivateKey
	tree    mst.Tree
	blocks  map[gocid.Cid]storedBlock
	posts   int
}

// NewAccount returns an account with a k256 key and no commit yet. One name
// always gives the same DID and key.
func NewAccount(name string) *Account {
	seed := sha256.Sum256([]byte(name))
	a := &Account{
		DID:    "did:plc:" + strings.ToLower(base32.StdEncoding.EncodeToString(seed[:15])),
		Now:    time.Now,
		tree:   mst.NewEmptyTree(),
		blocks: map[gocid.Cid]storedBlock{},
	}
	a.RotateKey()
	return a
}

// RotateKey switches to a new k256 key. It makes no commit.
func (a *Account) RotateKey() { a.setKey(must(atcrypto.ParsePrivateBytesK256(a.nextSecret()))) }

// RotateKeyP256 switches to a new P-256 key. It makes no commit.
func (a *Account) RotateKeyP256() { a.setKey(must(atcrypto.ParsePrivateBytesP256(a.nextSecret()))) }

func (a *Account) nextSecret() []byte {
	secret := sha256.Sum256(append([]byte(a.DID), a.Key[:]...))
	return secret[:]
}

func (a *Account) setKey(private atcrypto.PrivateKey) {
	a.private = private
	a.Key = must(sig.ParseDIDKey(must(private.PublicKey()).DIDKey()))
}

// Fork returns a copy that goes its own way, as a backup or a second host would.
func (a *Account) Fork() *Account {
	fork := *a
	fork.tree, fork.blocks = a.tree.Copy(), maps.Clone(a.blocks)
	return &fork
}

// Document returns the account's DID document, naming a host such as
// "http://localhost:2583".
func (a *Account) Document(hostURL string) []byte {
	return fmt.Appendf(nil, `{"id":%[1]q,"alsoKnownAs":[],`+
		`"verificationMethod":[{"id":"%[1]s#atproto","type":"Multikey","controller":%[1]q,"publicKeyMultibase":%[2]q}],`+
		`"service":[{"id":"#atproto_pds","type":"AtprotoPersonalDataServer","serviceEndpoint":%[3]q}]}`,
		a.DID, strings.TrimPrefix(a.Key.String(), "did:key:"), hostURL)
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(fmt.Errorf("atptest: %w", err))
	}
}
