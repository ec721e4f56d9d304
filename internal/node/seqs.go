package node

import (
	"context"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// checkFirstSeq lets a higher one pass if the seq has already passed it, as earlier releases allowed.
func (n *Node) checkFirstSeq() error {
	if limit := model.SeqAt(time.Now()); n.FirstSeq > max(limit, n.dir.Record().Jumped) {
		return fmt.Errorf("--first-seq must lie between 1 and %d, the microseconds since 2026 began: lower it, or leave it out if the seq has passed it", limit)
	}
	return nil
}

// historyReader is sequencer.Config.NewestHistory.
func (n *Node) historyReader() func(context.Context) (model.History, error) {
	if n.archive == nil && !n.Roles.ReadsWindow() {
		return nil
	}
	return n.newestHistory
}

func (n *Node) newestHistory(ctx context.Context) (model.History, error) {
	if n.archive == nil {
		return model.History{}, nil
	}
	return n.archive.NewestHistory(ctx)
}

func (n *Node) answerNewestHistory(ctx context.Context, _ *control.None) (*model.History, error) {
	newest, err := n.newestHistory(ctx)
	return &newest, err
}
