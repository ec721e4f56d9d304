//go:build regress

package record

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/cespare/xxhash/v2"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/record"
)

const (
	posts, likes = "app.bsky.feed.post", "app.bsky.feed.like"
	// mostRecords keeps a collection within one page of listRecords.
	mostRecords = 12
)

// account belongs to one author. Its lock is for the hosts that answer about it.
type account struct {
	mu sync.Mutex
	*record.Account
	*repository // at its host
	host        *host
	copies      map[*host]*repository
	paths       []string
	calmUntil   record.Time
}

type repository struct {
	*atptest.Account
	status string
}

// author writes for some accounts, and gives them their troubles.
type author struct {
	*run
	random *rand.Rand
	own    []*account
	due    record.Time
	made   int
}

func (u *author) newAccount(number int) *account {
	h := u.hosts[number%len(u.hosts)]
	a := &account{
		Account:    &record.Account{Sound: u.random.IntN(2) == 0 && h.number >= unsteadyHosts},
		repository: &repository{Account: atptest.NewAccount(fmt.Sprint(harness.Seed(), "-", number))}, host: h,
	}
	a.copies = map[*host]*repository{h: a.repository}
	u.directory.publish(a.repository.Account, h)
	if u.random.IntN(4) == 0 {
		u.put(a, h, record.Earlier, u.commit(a).Frame)
	}
	return a
}

// write keeps to a schedule until the load ends. A few accounts write much more than the rest.
func (u *author) write(every time.Duration) {
	popular := rand.NewZipf(u.random, 1.1, float64(len(u.own))/20+1, uint64(len(u.own)-1))
	for u.due = u.now(); u.loading.Err() == nil; u.due += every {
		time.Sleep(u.due - u.now())
		for !u.act(u.own[popular.Uint64()]) && u.loading.Err() == nil {
		}
	}
}

func (u *author) act(a *account) (wrote bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	calm := u.now() < a.calmUntil
	switch {
	case a.status == "deleted", a.status != "" && calm:
		return false
	case a.status != "":
		u.setStatus(a, "")
	case !a.Sound && len(a.Writes) == 0 && u.random.IntN(4) == 0:
		u.omit(a) // so that it arrives with records
	case !a.Sound && !calm && len(a.Writes) > 0 && u.random.IntN(u.TroubleOneIn) == 0:
		a.calmUntil = u.now() + u.Calm
		troubles[u.random.IntN(len(troubles))](u, a)
	}
	if a.status == "" {
		u.put(a, a.host, record.Streamed, u.commit(a).Frame)
	}
	return true
}

// troubles are each followed by a commit, unless they leave the account inactive.
var troubles = []func(*author, *account){
	(*author).omit, (*author).swap, (*author).forge, (*author).restate, (*author).rename, (*author).leave, (*author).changeKey, (*author).move,
}

func (u *author) omit(a *account) { u.put(a, a.host, record.Omitted, u.commit(a).Frame) }

func (u *author) swap(a *account) {
	first, second := u.commit(a), u.commit(a)
	u.put(a, a.host, record.Streamed, second.Frame)
	u.put(a, a.host, record.Streamed, first.Frame)
	slices.Reverse(a.Writes[len(a.Writes)-2:])
}

func (u *author) forge(a *account) {
	forger := a.Fork()
	forger.RotateKeyP256()
	u.put(a, a.host, record.Forged, forger.Post().Frame)
}

func (u *author) restate(a *account) {
	u.omit(a)
	u.put(a, a.host, record.Streamed, a.SyncFrame)
}

func (u *author) rename(a *account) { u.name(a, a.host, record.Streamed) }

func (u *author) name(a *account, h *host, fate record.Fate) {
	u.put(a, h, fate, func(seq int64) []byte { return a.IdentityFrame(seq, fmt.Sprintf("name%d.test", len(a.Writes))) })
}

func (u *author) leave(a *account) {
	u.setStatus(a, pick(u.random, "deactivated", "deactivated", "deactivated", "suspended", "suspended", "deleted"))
}

func (u *author) setStatus(a *account, status string) {
	a.status = status
	u.put(a, a.host, record.Streamed, func(seq int64) []byte { return a.AccountFrame(seq, status == "", status) })
}

func (u *author) changeKey(a *account) {
	a.RotateKey()
	u.publish(a, false)
}

// move leaves a host that goes on as if it still had the account.
func (u *author) move(a *account) {
	former, left := a.host, a.repository
	a.host, a.repository = u.hosts[(former.number+1+u.random.IntN(len(u.hosts)-1))%len(u.hosts)], &repository{Account: a.Fork()}
	if a.copies[a.host] = a.repository; u.random.IntN(2) == 0 {
		a.RotateKey()
	}
	u.publish(a, true)
	u.put(a, former, record.Stray, left.Post().Frame)
	u.name(a, former, record.Stray)
	if u.random.IntN(2) == 0 {
		left.status = "deleted"
		u.put(a, former, record.Stray, func(seq int64) []byte { return left.AccountFrame(seq, false, left.status) })
	}
}

func (u *author) publish(a *account, moved bool) {
	a.Changes = append(a.Changes, record.Change{At: u.now(), Moved: moved})
	if u.directory.publish(a.repository.Account, a.host); u.random.IntN(2) == 0 {
		u.rename(a)
	}
}

// commit creates, updates or deletes one record, or sometimes several.
func (u *author) commit(a *account) *atptest.Commit {
	var writes []atptest.Write
	for len(writes) == 0 || u.random.IntN(8) == 0 {
		u.made++
		write := atptest.Write{Path: fmt.Sprintf("%s/key%08d", pick(u.random, posts, likes), u.made)}
		draw := u.random.IntN(10)
		if len(a.paths) >= mostRecords || len(a.paths) > 0 && draw < 2 {
			write.Path = pick(u.random, a.paths...)
		}
		if slices.ContainsFunc(writes, func(w atptest.Write) bool { return w.Path == write.Path }) {
			continue
		}
		i := slices.Index(a.paths, write.Path)
		if i >= 0 && draw != 0 {
			a.paths = slices.Delete(a.paths, i, i+1)
		} else if write.Record = block(write.Path, u.text()); i < 0 {
			a.paths = append(a.paths, write.Path)
		}
		writes = append(writes, write)
	}
	return a.Commit(writes...)
}

func (u *author) text() string {
	text := make([]byte, 8+u.random.IntN(u.RecordBytes))
	for i := range text {
		text[i] = byte(u.random.Uint32())
	}
	return hex.EncodeToString(text)
}

func block(path, text string) []byte {
	collection, _, _ := strings.Cut(path, "/")
	data, _ := atdata.MarshalCBOR(object{"$type": collection, "text": text}) // two strings cannot fail
	return data
}

// put writes down what the frame's bytes say, and not what they were meant to.
func (u *author) put(a *account, h *host, fate record.Fate, frame func(seq int64) []byte) {
	at := u.now()
	var data []byte
	if fate == record.Omitted || fate == record.Earlier {
		data = frame(0)
	} else {
		data = h.add(frame)
	}
	e := u.decode(data)
	e.At = at
	a.Writes = append(a.Writes, record.Write{Event: e, Due: u.due, Host: h.number, Era: len(a.Changes), Fate: fate})
}

// decode is indigo's, which checks each block's hash.
func (r *run) decode(frame []byte) record.Event {
	e, err := harness.Decode(frame)
	if err != nil || e.Rev != e.Head.Rev {
		r.t.Errorf("a bad frame, %v: %v", e, err)
	}
	content := record.Content{
		Kind: strings.TrimPrefix(e.Type, "#"), DID: e.DID, CID: e.Head.CID, Rev: e.Rev, Root: e.Head.Data, Since: e.Since, PrevRoot: e.PrevData,
		Blocks: xxhash.Sum64(e.Blocks), Handle: e.Handle, Status: e.Status, Active: e.Active,
	}
	for _, op := range e.Ops {
		content.Ops = append(content.Ops, record.Op{Action: op.Action, Path: op.Path})
		if op.Cid != nil {
			content.Ops[len(content.Ops)-1].CID = op.Cid.String()
		}
	}
	return record.Event{Seq: e.Seq, Content: content}
}

func pick[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }
