package archive

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/bucket"
)

const (
	// maxRulings holds those of about thirty million accounts.
	maxRulings = 1 << 30
	// rulingsTimeout stands in for the bucket's own, which goes by the size that is asked for.
	rulingsTimeout = 2 * time.Minute
	// rulingsLayout is an object's branch, last stamp, count, first stamp and digest.
	rulingsLayout = "%016x-%016x-%016x-%016x-%016x-%016x-%s"
)

// ErrGone means that the bucket no longer gives an object of rulings that it has listed.
var ErrGone = errors.New("the object is gone")

// RulingsObject holds some rulings of one branch. Branch 0 is that of the relay which has the archive to itself.
//
// Its name has a digest of its bytes, so a late or repeated upload changes nothing. One that has all the rulings of
// another, and more, sorts after it.
type RulingsObject struct {
	Name        string // within the folder
	Size        int64
	Branch      uint64
	First, Last model.RulingStamp
	digest      string
}

// Matches reports whether some bytes can be the object's.
func (o RulingsObject) Matches(data []byte) bool { return o.IsMutable() || o.digest == digestOf(data) }

func digestOf(data []byte) string {
	sum := sha256.Sum256(data)
	return fmt.Sprintf("%x", sum[:16])
}

func parseRulings(name string) (o RulingsObject, ours bool) {
	o.Name = name
	branch, err := strconv.ParseUint(name, 16, 64)
	if err == nil || name == sixthRulings {
		o.Branch, o.Last = branch, model.RulingStamp{Head: math.MaxInt64}
		return o, true
	}
	var count uint64
	_, err = fmt.Sscanf(name, rulingsLayout, &o.Branch, &o.Last.Head, &o.Last.Number, &count, &o.First.Head, &o.First.Number, &o.digest)
	return o, err == nil
}

func (a *Archive) rulingsFolder() string { return a.folder() + "_rulings/" }

// ListRulings returns the objects of all branches. It gives bucket.ErrNotFound for a prefix that has no marker.
func (a *Archive) ListRulings(ctx context.Context) (objects []RulingsObject, _ error) {
	listed, err := a.Bucket.List(ctx, bucket.Names{Folder: a.rulingsFolder()})
	if err != nil {
		return nil, err
	}
	for _, entry := range listed {
		if o, ours := parseRulings(strings.TrimPrefix(entry.Name, a.rulingsFolder())); ours {
			o.Size = entry.Size
			objects = append(objects, o)
		}
	}
	if len(objects) > 0 {
		return objects, nil
	}
	// An empty listing may also be that of a server which has lost its database.
	if err := a.Answers(ctx); err != nil {
		return nil, err
	}
	return nil, a.Lists(ctx)
}

// ReadRulings returns the bytes of an object that was listed, or ErrGone.
func (a *Archive) ReadRulings(ctx context.Context, o RulingsObject) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, rulingsTimeout)
	defer cancel()
	data, err := a.get(ctx, a.rulingsFolder()+o.Name, maxRulings)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return nil, fmt.Errorf("reading %s: %w", a.RulingsAddress(o), ErrGone)
	case errors.Is(err, bucket.ErrShort): // it is empty
		return nil, nil
	}
	return data, err
}

// RulingsAddress is where an operator finds an object.
func (a *Archive) RulingsAddress(o RulingsObject) string {
	return a.Bucket.String() + a.rulingsFolder() + o.Name
}

// AddRulings writes the encoding of some rulings, which are in order.
func (a *Archive) AddRulings(ctx context.Context, branch uint64, rulings []model.Ruling, data []byte) (RulingsObject, error) {
	first, last := rulings[0].Stamp, rulings[len(rulings)-1].Stamp
	o := RulingsObject{Size: int64(len(data)), Branch: branch, First: first, Last: last, digest: digestOf(data)}
	o.Name = fmt.Sprintf(rulingsLayout, branch, uint64(last.Head), last.Number, len(rulings), uint64(first.Head), first.Number, o.digest)
	return o, a.Bucket.Put(ctx, a.rulingsFolder()+o.Name, data)
}

// DeleteRulings removes an object whose rulings are all in a merged one, unless it sorts at or after that.
// So no two stores delete each other's, and a listing that comes too late for a part still meets the merged object.
func (a *Archive) DeleteRulings(ctx context.Context, part, merged RulingsObject) error {
	if part.Name >= merged.Name {
		return nil
	}
	return a.Bucket.Delete(ctx, a.rulingsFolder()+part.Name)
}

// lastRulingPrefix begins with a dot, so that sweeps remove old versions.
const lastRulingPrefix = ".ruled-"

func (a *Archive) lastRulingName(branch uint64) string {
	return fmt.Sprintf("%s%s%016x", a.folder(), lastRulingPrefix, branch)
}

// NoteLastRuling says how far a branch's objects go. A late upload can set that back, so it can show only that a listing lacks some.
func (a *Archive) NoteLastRuling(ctx context.Context, branch uint64, last model.RulingStamp) error {
	text, _ := json.Marshal(last) // it has no field that can fail
	return a.Bucket.Put(ctx, a.lastRulingName(branch), text)
}

// LastRuling returns what was noted last, if anything was. A damaged note gives zero.
func (a *Archive) LastRuling(ctx context.Context, branch uint64) (last model.RulingStamp, noted bool, _ error) {
	text, err := a.get(ctx, a.lastRulingName(branch), maxMarker)
	if isAbsence(err) {
		return last, false, nil
	}
	_ = json.Unmarshal(text, &last)
	return last, err == nil, err
}

// LastRulings returns the notes of all branches.
func (a *Archive) LastRulings(ctx context.Context) (map[uint64]model.RulingStamp, error) {
	listed, err := a.Bucket.List(ctx, bucket.Names{Folder: a.folder(), End: a.folder() + "0"})
	notes := map[uint64]model.RulingStamp{}
	for i := 0; i < len(listed) && err == nil; i++ {
		if branch, other := strconv.ParseUint(strings.TrimPrefix(listed[i].Name, a.folder()+lastRulingPrefix), 16, 64); other == nil {
			notes[branch], _, err = a.LastRuling(ctx, branch)
		}
	}
	return notes, err
}
