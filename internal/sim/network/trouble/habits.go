package trouble

import (
	"bytes"
	"time"

	"driftwood.example/driftwood/internal/sim/network/accounts"
	"driftwood.example/driftwood/internal/sim/network/layout"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

var habitScripts = map[string]script{
	"habit/no_prev_data":       harmless(func(w *accounts.Write) { w.Omit.PrevData = true }),
	"habit/no_obsolete_fields": harmless(func(w *accounts.Write) { w.Omit.Obsolete = true }),
	"habit/float":              harmless(func(w *accounts.Write) { w.Ops, w.Flavour = 1, repo.WithFloat }),
	"habit/invalid_utf8":       harmless(func(w *accounts.Write) { w.Ops, w.Flavour = 1, repo.WithInvalidUTF8 }),
	"habit/path_twice":         harmless(func(w *accounts.Write) { w.PathTwice, w.RecordBytes = true, 0 }),
	"habit/incomplete_proof":   refused(habit(cutProof)),
	"habit/clock_behind":       wrongClock(-24 * time.Hour),
	"habit/clock_ahead":        wrongClock(2 * time.Minute),
	// With a clock before 1970, each rev is the last one plus one.
	"habit/counter_rev": wrongClock(-200 * 365 * 24 * time.Hour),
	"habit/clock_jump":  broken(clockJump),

	"forgery/wrong_key":      forgery(forgeKey),
	"forgery/high_s":         forgery(forgeHighS),
	"forgery/altered_record": forgery(alterRecord),
	"forgery/hidden_op":      forgery(hideOp),
	"forgery/wrong_host":     {target: layout.AccountAndPeer, timed: true, play: struck(sendFromPeer)},
}

func habit(alter func(*accounts.Write)) func(*actor) {
	return func(a *actor) {
		for range 3 {
			w := a.write(record.Must)
			alter(&w)
			a.commit(w)
			a.sleep(beat)
		}
	}
}

// harmless is a habit whose commits a relay must deliver like any others.
func harmless(alter func(*accounts.Write)) script {
	return script{target: layout.Account, timed: true, play: struck(habit(alter))}
}

// cutProof keeps only the root, which is too little for eight new keys. Dropping one node is not enough: a proof has some to spare.
func cutProof(w *accounts.Write) {
	w.Shape = repo.Shape{Ops: 8}
	w.Spoil = func(c *repo.Commit) { c.Proof = c.Proof[:1] }
}

func wrongClock(skew time.Duration) script {
	return script{target: layout.Account, play: func(a *actor) {
		a.skew = skew
		a.warmUp()
		a.carryOn()
	}}
}

// clockJump makes one commit an hour in the future, which a relay refuses. The host's clock is then put right, and its revs with it.
func clockJump(a *actor) {
	jump := a.write(record.May)
	jump.Skew = time.Hour
	a.commit(jump)
	a.sleep(a.For)
	back := a.write(record.Must)
	back.Backwards = true
	a.commit(back)
}

// forger spoils a commit that is made on a fork of the account, so the true chain goes on without it.
type forger func(a *actor, fork *accounts.Session, w *accounts.Write)

func (a *actor) forge(spoil forger) {
	a.edit(func(s *accounts.Session) {
		fork, w := s.Fork(a.Host), a.write(record.Forged)
		spoil(a, fork, &w)
		fork.Commit(w)
	})
}

func forgery(spoil forger) script {
	return script{target: layout.Account, timed: true, play: struck(func(a *actor) { a.forge(spoil) })}
}

func forgeKey(_ *actor, fork *accounts.Session, _ *accounts.Write) { fork.Key.Generation++ }

func forgeHighS(a *actor, fork *accounts.Session, w *accounts.Write) {
	w.Spoil = func(c *repo.Commit) { c.Signature = a.stage.Store.Shared.Ring.HighS(fork.Key, c.Signature) }
}

// alterRecord changes the byte that stands just before the record's $type.
func alterRecord(_ *actor, _ *accounts.Session, w *accounts.Write) {
	w.Ops = 1
	w.SpoilBlocks = func(blocks []byte) { blocks[bytes.LastIndex(blocks, []byte("\x65$type"))-1] ^= 1 }
}

func hideOp(_ *actor, _ *accounts.Session, w *accounts.Write) {
	w.Shape = repo.Shape{Ops: 2}
	w.Spoil = func(c *repo.Commit) { c.Ops = c.Ops[:1] }
}

// sendFromPeer has another host send a commit that is valid in every other way.
func sendFromPeer(a *actor) {
	a.edit(func(s *accounts.Session) { s.Fork(a.Peer).Commit(a.write(record.WrongHost)) })
}
