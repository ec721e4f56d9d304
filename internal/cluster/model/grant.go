package model

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"
)

// Grant is what an operator allows under one name. Each change of one is a ruling, and so outlives a restore.
type Grant struct {
	GrantName
	// Stamp is that of the ruling which made it so. The highest stands, in whatever order they come.
	Stamp RulingStamp `cbor:",omitzero"`
	Added time.Time   `cbor:",omitzero"`
	// Revoked ones stay, so that their secrets are known to be bad and no older ruling brings them back.
	Revoked bool `cbor:",omitempty"`
	// Hash is that of the secret of a key or a token.
	Hash []byte `cbor:",omitempty"`

	// Quotas are a plan's.
	Quotas Quotas `cbor:",omitzero"`
	// Plan is a key's. A key without one has no limits.
	Plan string `cbor:",omitempty"`
	// Follows is set for a key that allows following, and nothing else.
	Follows bool `cbor:",omitempty"`

	// Role and Expires are a token's. It may never expire.
	Role    OperatorRole `cbor:",omitempty"`
	Expires time.Time    `cbor:",omitzero"`
}

// GrantName tells a grant from all others.
type GrantName struct {
	Kind GrantKind
	Name string
}

func (n GrantName) String() string { return string(n.Kind) + " " + n.Name }

// GrantKind is stored, so each keeps its text.
type GrantKind string

// The kinds of grant.
const (
	PlanGrant  GrantKind = "plan"
	KeyGrant   GrantKind = "key"
	TokenGrant GrantKind = "token"
)

// NewSecret draws the secret of a grant. It has 130 random bits, so a quick hash without a salt hides it.
func NewSecret(prefix string) (secret string, hash []byte) {
	secret = prefix + rand.Text()
	sum := sha256.Sum256([]byte(secret))
	return secret, sum[:]
}

// Grants is all of them at one moment. It is never modified.
type Grants struct {
	Version RulingSet
	byName  map[GrantName]*Grant
	byHash  map[[sha256.Size]byte]*Grant
	inForce map[GrantKind]int
}

// NewGrants indexes a list, which it keeps.
func NewGrants(version RulingSet, list []Grant) *Grants {
	all := &Grants{version, make(map[GrantName]*Grant, len(list)), make(map[[sha256.Size]byte]*Grant, len(list)), map[GrantKind]int{}}
	for i := range list {
		g := &list[i]
		all.byName[g.GrantName] = g
		if len(g.Hash) == sha256.Size {
			all.byHash[[sha256.Size]byte(g.Hash)] = g
		}
		if !g.Revoked && !g.Follows {
			all.inForce[g.Kind]++
		}
	}
	return all
}

// Named returns nil unless the grant is in force.
func (all *Grants) Named(kind GrantKind, name string) *Grant {
	if g := all.byName[GrantName{kind, name}]; g != nil && !g.Revoked {
		return g
	}
	return nil
}

// BySecret returns the grant that has a secret, or nil. It may be revoked.
func (all *Grants) BySecret(kind GrantKind, secret string) *Grant {
	if g := all.byHash[sha256.Sum256([]byte(secret))]; g != nil && g.Kind == kind {
		return g
	}
	return nil
}

// HasAny reports whether one of a kind is in force. Followers' keys do not count.
func (all *Grants) HasAny(kind GrantKind) bool { return all.inForce[kind] > 0 }

// Of lists those of a kind by name, with the revoked.
func (all *Grants) Of(kind GrantKind) (list []Grant) {
	for _, g := range all.byName {
		if g.Kind == kind {
			list = append(list, *g)
		}
	}
	slices.SortFunc(list, func(a, b Grant) int { return cmp.Compare(a.Name, b.Name) })
	return list
}
