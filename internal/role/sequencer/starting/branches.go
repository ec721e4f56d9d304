package starting

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// otherBranches are the rulings of each that the state lacked when they were read, in order.
type otherBranches map[uint64][]model.Ruling

// standIn takes the place of some rulings that a branch has had, and that were not found. It is never applied.
func standIn(stamp model.RulingStamp) model.Ruling {
	return model.Ruling{Stamp: stamp, Subjects: []string{"unknown"}}
}

func isStandIn(r model.Ruling) bool { return r.Kind == 0 }

// shelf is the calls with which a node gives the branches of its archive, or of its file.
type shelf struct {
	branches rpc.Method[uint64, control.Branches]
	ofBranch rpc.Method[control.KeptRequest, []model.Ruling]
}

var inArchive, inFile = shelf{control.ArchivedBranches, control.ArchivedOfBranch}, shelf{control.FiledBranches, control.FiledOfBranch}

// readOtherBranches asks the nodes that are heard, and some more, for their files. With an error, it has left out the archive.
func (l *Leader) readOtherBranches(ctx context.Context, keepers []string, withArchive bool) (otherBranches, error) {
	branches, keepers := otherBranches{}, slices.Concat(keepers, l.heardAddrs(), []string{l.Self.Addr})
	slices.Sort(keepers)
	for _, addr := range slices.Compact(keepers) {
		_, _ = l.readShelf(ctx, inFile, addr, branches) // a silent store has been waited for, where the archive did not stand in
	}
	var unread error
	if withArchive {
		unread = l.readArchivedBranches(ctx, branches)
	}
	for id, rulings := range branches {
		branches[id] = slices.DeleteFunc(model.WithRepeated(rulings), func(r model.Ruling) bool { return r.Kind == model.RuledLate })
	}
	return branches, unread
}

func (l *Leader) heardAddrs() (addrs []string) {
	roll := l.Roll()
	for id, c := range roll.Contacts {
		if roll.Alive(id) {
			addrs = append(addrs, c.Node.Addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}

// readArchivedBranches asks the nodes that may read the archive, until one can.
func (l *Leader) readArchivedBranches(ctx context.Context, into otherBranches) error {
	var failures error
	for _, addr := range l.windowReaders() {
		ends, err := l.readShelf(ctx, inArchive, addr, into)
		if err == nil {
			return l.addStandIns(into, ends)
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", addr, err))
	}
	return fmt.Errorf("no node can read the rulings in the bucket: %w", failures)
}

// addStandIns is only for a state that has just taken all of branch 0, on which the others build.
func (l *Leader) addStandIns(branches otherBranches, ends control.Branches) error {
	if !l.mustAsk() {
		return nil
	}
	for id, end := range ends {
		found := model.WithRepeated(branches[id])
		var missing []model.Ruling
		for _, stamp := range l.State.Summary().Rulings.Gaps(found) {
			missing = append(missing, standIn(stamp))
		}
		if end != (model.RulingStamp{}) {
			missing = append(missing, standIn(end))
		}
		missing, err := l.State.LackedRulings(missing)
		if err != nil {
			return err
		}
		branches[id] = append(found, missing...) // of two with one stamp, the first stays
	}
	return nil
}

// readShelf adds what the state lacks, and returns the branches that it has read.
func (l *Leader) readShelf(ctx context.Context, from shelf, addr string, into otherBranches) (control.Branches, error) {
	listed, err := callInTime(ctx, l.Net, from.branches, addr, &l.Cluster)
	if err != nil {
		return nil, err
	}
	ends, summary := *listed, l.State.Summary()
	for _, unasked := range []uint64{0, summary.RulingsBranch(), summary.Setback.Branch} {
		delete(ends, unasked)
	}
	for _, id := range slices.Sorted(maps.Keys(ends)) {
		request := &control.KeptRequest{Cluster: l.Cluster, Branch: id}
		for {
			page, err := callInTime(ctx, l.Net, from.ofBranch, addr, request)
			if err != nil {
				return nil, err
			} else if len(*page) == 0 {
				break
			}
			request.After = (*page)[len(*page)-1].Stamp
			lacked, err := l.State.LackedRulings(model.WithRepeated(*page))
			if err != nil {
				return nil, err
			}
			into[id] = append(into[id], lacked...)
		}
		into[id] = model.WithRepeated(into[id])
	}
	return ends, nil
}

func callInTime[Q, A any](ctx context.Context, net *rpc.Network, method rpc.Method[Q, A], addr string, request *Q) (*A, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTime)
	defer cancel()
	return method.Call(ctx, net, addr, request)
}
