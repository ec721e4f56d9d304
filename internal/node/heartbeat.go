package node

import (
	"context"
	"errors"
	"strings"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (n *Node) heartbeat() control.Heartbeat {
	beat := control.Heartbeat{Cluster: n.cluster(), Group: n.group(), Process: n.process, Followed: n.followed(), Node: n.self}
	record := n.dir.Record()
	beat.Node.Fresh, beat.Node.Succeeds = record.Fresh, record.Succeeds
	beat.Node.Resting = n.resting.Load()
	if n.store != nil {
		usage := n.store.Usage()
		beat.Node.Full, beat.Node.Failing = usage.Full || n.storeGivesWay(), n.store.Failing()
		beat.Vitals = control.Vitals{DiskFree: usage.DiskFree, DiskTotal: usage.DiskTotal, Stored: usage.Stored, Room: usage.Room, Spare: usage.Spare, Troubled: n.store.Troubled()}
	} else if n.formerStore != nil {
		beat.Vitals.Stored = n.formerStore.Usage().Stored
	}
	beat.Vitals.Release, beat.Vitals.Version, beat.Vitals.Keeps = n.Version, model.NewestVersion, n.KeepRecords
	beat.Vitals.MaxKept, beat.Vitals.Unerased = n.MaxKept, n.backfill.Unerased()
	if n.Roles.ReadsWindow() {
		beat.Vitals.Archive = n.archive.Access()
	}
	if service := n.sequencer.Load(); service != nil {
		service.Measure(&beat.Vitals)
		beat.Vitals.Laxity = n.laxity()
	}
	beat.Vitals.Progress = n.probes.Progress()
	if n.ingest != nil {
		beat.Vitals.Throttle, beat.Vitals.IngestCleared = n.ingest.Throttle(), min(n.ingest.Cleared(), n.entries.Cleared())
		beat.Vitals.Unstored, beat.Vitals.Surging = n.ingest.Unstored(), n.ingest.Surging()
		n.ingest.Measure(&beat.Vitals.Progress)
	}
	if n.edge != nil {
		beat.Vitals.Audience, beat.Vitals.EdgeErased = n.edge.Audience(), n.edge.Erased()
	}
	return beat
}

// answerBeat lets any member point a newcomer to the voters.
func (n *Node) answerBeat(_ context.Context, beat *control.Heartbeat) (*control.HeartbeatReply, error) {
	if beat.Cluster != n.cluster() {
		return nil, errors.New("a heartbeat from another cluster")
	}
	if own := n.group(); own != 0 && beat.Group != 0 && beat.Group != own {
		return nil, errors.New("a heartbeat from another history of this cluster")
	}
	if err := n.admit(beat.Vitals.Version); err != nil {
		return nil, err
	}
	if beat.Node.ID == n.self.ID && beat.Node.Addr != n.self.Addr {
		return nil, errors.New("a heartbeat from a copy of this node")
	}
	if later, _ := (register{n}).Hear(beat.Node.ID, beat.Process); later != nil {
		return &control.HeartbeatReply{ReplacedBy: later}, nil
	}
	beatReply, view := control.HeartbeatReply{}, n.control.View()
	if service := n.sequencer.Load(); service != nil {
		if service.Disputes(beat) {
			return nil, errors.New("a heartbeat from a node that has followed voters of which this log knows nothing")
		}
		beatReply = service.Beat(beat)
	}
	if beatReply.View == nil || !beatReply.Leading && beatReply.View.Version < view.Version {
		beatReply.View = view
	}
	if version := beatReply.View.Version; version == beat.ViewVersion || !beatReply.Leading && version < beat.ViewVersion {
		beatReply.View = nil
	}
	return &beatReply, nil
}

func (c *Config) laxity() string {
	var flags []string
	if c.DirectoryLag > 0 {
		flags = append(flags, "--directory-lag="+c.DirectoryLag.String())
	}
	if c.DirectoryOutage == "flow" {
		flags = append(flags, "--directory-outage=flow")
	}
	return strings.Join(flags, " ")
}
