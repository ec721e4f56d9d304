package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/node/founding"
	"driftwood.example/driftwood/internal/role/sequencer"
	"driftwood.example/driftwood/internal/system/hold"
)

// stampInterval is how much older than its folder a copy of a running sequencer's state can be unnoticed.
const stampInterval = time.Minute

// entrance is where a node waits until it may start its sequencer.
type entrance struct {
	sync.Mutex
	own      founding.Holding
	restored map[string]bool // the addresses of nodes that have said so, here or to a peer
	former   []string        // the members' addresses that the folder knows, which may be long gone
	lost     []string        // the silent ones that an operator has had it go on without
}

// lookAtState compares the sequencer's folder with the rest of the data folder.
func (n *Node) lookAtState() error {
	n.entrance.own, n.entrance.restored = founding.Holding{Kind: founding.Nothing}, map[string]bool{}
	if !n.Roles.Has(model.Sequencer) {
		return nil
	}
	stamp, err := n.dir.Stamp()
	record, folder := n.dir.Record(), n.dir.Path(datadir.SequencerFolder)
	restored, outdated := stamp.Restore.Founds() || record.ForceAlone, stamp.Used.Before(record.Used)
	switch {
	case err != nil:
		return err
	case stamp.Restore == datadir.Unfinished || stamp.Cluster != 0 && stamp.Cluster != record.Cluster:
		n.entrance.own.Kind = founding.Unusable
		return nil
	case !restored && !outdated && !stamp.Used.IsZero() && sequencer.Exists(folder): // the usual start, which need not read the log twice
		n.entrance.own.Kind = founding.Voteless
		return nil
	}
	contents, err := sequencer.Inspect(folder, record.Node)
	for _, member := range contents.Members {
		n.entrance.former = append(n.entrance.former, member.Addr)
	}
	switch {
	case err != nil && restored:
		return err
	case err == nil && contents.Entries == 0: // no mark may outlive its state
		return n.unstamp()
	case restored:
		n.entrance.own = founding.Holding{Kind: founding.Restored, Entries: contents.Entries}
	case outdated:
		n.entrance.own.Kind = founding.Outdated
	default: // if it is damaged, opening it says what to do
		n.entrance.own.Kind = founding.Voteless
	}
	return nil
}

// unstamp is for a sequencer's folder that is empty. To delete a log is to give up its voters too.
func (n *Node) unstamp() error {
	if err := n.dir.RemoveStamp(); err != nil {
		return err
	}
	return n.dir.Update(func(r *datadir.Record) { r.ForceAlone, r.Followed = false, consensus.Seats{} })
}

// holding is what the node tells its peers. It notes the caller's address, if that was restored, and returns all such.
// So one that is in nobody's --join is found all the same, by its rivals too.
func (n *Node) holding(restoredCaller string) (own founding.Holding, restored []string) {
	e := &n.entrance
	e.Lock()
	defer e.Unlock()
	if restoredCaller != "" {
		e.restored[restoredCaller] = true
		n.control.Meet(restoredCaller)
	}
	_, led := n.control.LastReply()
	switch service := n.sequencer.Load(); {
	case led || service != nil && service.Votes():
		own.Kind = founding.Current
	case service != nil && !service.Empty():
		own.Kind = founding.Voteless
	default:
		own = e.own
	}
	return own, slices.Sorted(maps.Keys(e.restored))
}

// awaitEntrance returns once the node may start its roles, and whether its sequencer is to found a group.
func (n *Node) awaitEntrance(ctx context.Context) (found bool, err error) {
	own, _ := n.holding("")
	self := founding.Peer{ID: n.self.ID, Addr: n.self.Addr, Holding: own}
	step, why := founding.Decide(self, nil)
	if step == founding.Start {
		return false, nil
	}
	var seen model.Seq
	var stores []consensus.Member
	var peers []founding.Peer
	skipped, err := n.holds.Until(ctx, func(ctx context.Context) hold.Wait {
		peers, seen, stores = n.askPeers(ctx, own.Kind == founding.Restored)
		if step, why = founding.Decide(self, peers); step == founding.Wait {
			return why
		}
		return hold.Wait{}
	})
	switch {
	case err != nil: // the node is stopping
	case step == founding.Found || skipped:
		n.entrance.lost = founding.Silent(peers)
		return true, n.dir.Update(func(r *datadir.Record) { r.FirstSeq, r.Voters, r.Stores = max(r.FirstSeq, seen+1), nil, stores })
	case step == founding.Yield:
		return false, n.yield(why.For)
	}
	return false, nil
}

// askPeers asks former members too, but leaves out those that are silent, unless the folder last knew them as voters: those can
// be leading behind a partition. It also returns the highest seq, and the stores, of which this node or any peer has a trace.
func (n *Node) askPeers(ctx context.Context, restored bool) (peers []founding.Peer, seen model.Seq, stores []consensus.Member) {
	intro := introduction{Version: model.NewestVersion}
	if restored {
		intro.Restored = n.self.Addr
	}
	var former, voters []string
	if n.ClusterListen != "" {
		for _, voter := range n.lastVoters() {
			if voter.ID != n.self.ID {
				voters = append(voters, voter.Addr)
			}
		}
		former, voters = model.Without(n.entrance.former, rpc.LoneAddr), model.Without(voters, rpc.LoneAddr)
	}
	seen, stores = n.highestSeen(), n.dir.Record().Stores
	for asked := map[string]bool{n.self.Addr: true}; ; {
		_, named := n.holding("")
		awaited := slices.Concat(n.Join, named, voters)
		addrs := slices.DeleteFunc(slices.Concat(awaited, former), func(addr string) bool {
			defer func() { asked[addr] = true }()
			return asked[addr]
		})
		if len(addrs) == 0 {
			return peers, seen, stores
		}
		for i, g := range n.greet(ctx, addrs, &intro) {
			if g.Node.ID == n.self.ID || g.Cluster != 0 && g.Cluster != n.cluster() || g.failed() && !slices.Contains(awaited, addrs[i]) {
				continue
			}
			peers, seen = append(peers, founding.Peer{ID: g.Node.ID, Addr: addrs[i], Holding: g.Holding}), max(seen, g.Seen)
			for _, store := range g.Stores {
				stores = append(model.Without(stores, store), store)
			}
			for _, addr := range g.Restored {
				n.holding(addr)
			}
		}
	}
}

// highestSeen also counts the ids of files, which each jump raises to its seq.
func (n *Node) highestSeen() model.Seq {
	seen := n.dir.Record().Jumped
	if n.store != nil {
		seen = max(seen, model.Seq(n.store.HighestID()))
	}
	return seen
}

func (n *Node) yield(reason string) error {
	if err := n.dir.SetStamp(datadir.Stamp{Restore: datadir.Unfinished}); err != nil {
		return err
	}
	aside, err := sequencer.SetAside(n.dir.Path(datadir.SequencerFolder))
	if err != nil {
		return err
	}
	n.Log.Warn("this node joins with an empty state, because "+reason, "delete_when_all_is_well", aside)
	if err := n.unstamp(); err != nil {
		return err
	}
	n.entrance.Lock()
	defer n.entrance.Unlock()
	n.entrance.own = founding.Holding{Kind: founding.Nothing}
	return nil
}

// whyNotStarted says what is wrong with this node's state, if anything is.
func (n *Node) whyNotStarted() error {
	e := &n.entrance
	e.Lock()
	defer e.Unlock()
	service := n.sequencer.Load()
	switch waits := n.holds.Shown(); {
	case waits != nil && service != nil:
		return fmt.Errorf("no leader: this voter is elected, but %w", waits)
	case waits != nil:
		return waits
	case service != nil && service.Empty() && e.own.Kind == founding.Nothing && !n.dir.Record().Used.IsZero():
		return errors.New("no leader can be reached, and this node's sequencer/ is empty: start the voters or the restored node; " +
			"if there are none, stop this node, and put sequencer/ back (is its disk mounted?) or run driftwood restore")
	}
	return nil
}

// stampState notes that the state is in use: once it has followed a leader, then at intervals, and as the node stops.
func (n *Node) stampState(ctx context.Context) error {
	var last time.Time
	stamp := func() {
		last = time.Now()
		if err := n.dir.NoteUse(last); err != nil {
			n.Log.Warn("cannot stamp the sequencer's folder", "problem", err)
		}
	}
	err := n.onChange(ctx, helloInterval, func() error {
		if _, led := n.control.LastReply(); led && n.sequencer.Load().Follows() && time.Since(last) > stampInterval {
			stamp()
		}
		return nil
	})
	if !last.IsZero() {
		stamp()
	}
	return err
}
