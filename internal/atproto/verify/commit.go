package verify

import (
	"crypto/sha256"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// Head is the state of a repository at one commit.
type Head struct {
	Rev    tid.TID
	Commit cid.CID // the signed commit block
	Root   cid.CID // the root of its tree
}

// CommitPrefix starts every commit block: a map of six fields, "did" first.
const CommitPrefix = "\xa6\x63did"

// unsignedMap starts the same map without its signature.
const unsignedMap = "\xa5"

// Commit is a commit block that has been read, but not yet checked.
type Commit struct {
	Head Head

	did       []byte
	signature []byte
	digest    [sha256.Size]byte // of what was signed
}

// ParseCommit reads a commit block of version 3 in canonical encoding. The
// result points into the block.
func ParseCommit(block []byte) (Commit, error) { return parseCommit(block, cid.Sum(block)) }

func parseCommit(block []byte, name cid.CID) (Commit, error) {
	s := cbor.NewScanner(block)
	s.Expect(CommitPrefix)
	did := s.Text()
	s.Expect("\x63rev")
	revText := s.Text()
	sigStart := s.Offset()
	s.Expect("\x63sig")
	signature := s.Bytes()
	sigEnd := s.Offset()
	s.Expect("\x64data")
	root := s.CID()
	s.Expect("\x64prev")
	s.NullableCID()
	s.Expect("\x67version\x03")
	if !s.Done() || root.IsZero() {
		return Commit{}, fmt.Errorf("%w: not version 3 in canonical encoding", ErrCommit)
	}
	rev, _ := tid.Parse(revText)
	if rev == 0 {
		return Commit{}, fmt.Errorf("%w: %.40q is not a rev", ErrCommit, revText)
	}
	unsigned := append(make([]byte, 0, 256), unsignedMap...)
	unsigned = append(append(unsigned, block[len(unsignedMap):sigStart]...), block[sigEnd:]...)
	return Commit{
		Head: Head{Rev: rev, Commit: name, Root: *root},
		did:  did, signature: signature, digest: sha256.Sum256(unsigned),
	}, nil
}

// checkClaims checks that a commit is the account's, and is not from the future.
func (v *Verifier) checkClaims(c *Commit, did string, now time.Time) error {
	if string(c.did) != did {
		return fmt.Errorf("%w: the commit is for %.100q", ErrMismatch, c.did)
	}
	if at := c.Head.Rev.Time(); v.isFuture(at, now) {
		return fmt.Errorf("%w: %s is %s", ErrFutureRev, c.Head.Rev, at.Format(time.RFC3339))
	}
	return nil
}

var errUnsigned = fmt.Errorf("%w: %w", ErrSignature, sig.ErrInvalid)

// Commit checks that a commit is the account's, is not from the future, and was
// signed with the key.
func (v *Verifier) Commit(c *Commit, did string, key sig.Key, now time.Time) error {
	if err := v.checkClaims(c, did, now); err != nil {
		return err
	}
	if v.signatures.Verify(key, c.digest, c.signature) != nil {
		return errUnsigned
	}
	return nil
}
