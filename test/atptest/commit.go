package atptest

import (
	"bytes"
	"context"
	"fmt"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/bluesky-social/indigo/atproto/syntax"
	lexutil "github.com/bluesky-social/indigo/lex/util"
	blocks "github.com/ipfs/go-block-format"
	gocid "github.com/ipfs/go-cid"
	blockstore "github.com/ipfs/go-ipfs-blockstore"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
)

// Write creates or updates the record at a path, or deletes it if Record is nil.
type Write struct {
	Path   string
	Record []byte
}

// Commit is a signed commit. Message may be changed before Frame is called.
type Commit struct {
	Head    verify.Head
	Message *comatproto.SyncSubscribeRepos_Commit
}

// Frame returns the #commit frame.
func (c *Commit) Frame(seq int64) []byte {
	message := *c.Message
	message.Seq = seq
	return Frame("#commit", &message)
}

// Record returns the block of a post.
func Record(text string) []byte {
	return must(atdata.MarshalCBOR(map[string]any{"$type": "app.bsky.feed.post", "text": text}))
}

// Post commits one new record.
func (a *Account) Post() *Commit { return a.Commit(a.NewPosts(1)...) }

// NewPosts returns writes that create records at paths not used before.
func (a *Account) NewPosts(count int) []Write {
	writes := make([]Write, count)
	for i := range writes {
		a.posts++
		key := syntax.NewTID(1_700_000_000_000_000+int64(a.posts)*7_654_321, 0)
		writes[i] = Write{"app.bsky.feed.post/" + key.String(), Record(fmt.Sprintf("post %d after %s", a.posts, a.Head.Rev))}
	}
	return writes
}

// Commit applies writes, of any number, and signs the result. An account's first
// commit has no since and no prevData. To make a gap, do not send the frame.
func (a *Account) Commit(writes ...Write) *Commit {
	message := &comatproto.SyncSubscribeRepos_Commit{Repo: a.DID, Time: a.time()}
	if a.Head.Rev != 0 {
		message.Since, message.PrevData = new(a.Head.Rev.String()), new(lexutil.LexLink(link(a.Head.Root)))
	}
	var diff collector
	for _, write := range writes {
		message.Ops = append(message.Ops, a.apply(write, &diff))
	}
	root := must(a.tree.WriteDiffBlocks(context.Background(), &diff))

	rev := max(a.Head.Rev+1, RevAt(a.Now()))
	a.CommitBlock = a.Sign(rev, must(cid.Parse(root.String())))
	a.Head = verify.Head{Rev: rev, Commit: cid.Sum(a.CommitBlock), Root: must(cid.Parse(root.String()))}
	diff.blocks = append(diff.blocks, a.CommitBlock)
	for _, block := range diff.blocks {
		a.blocks[link(cid.Sum(block))] = storedBlock{block, rev}
	}
	message.Rev, message.Commit = rev.String(), lexutil.LexLink(link(a.Head.Commit))
	message.Blocks = CAR(a.Head.Commit, diff.blocks...)
	return &Commit{Head: a.Head, Message: message}
}

// Sign returns a commit block for any rev and tree. The account does not change.
func (a *Account) Sign(rev tid.TID, root cid.CID) []byte {
	commit := repo.Commit{DID: a.DID, Version: repo.ATPROTO_REPO_VERSION, Data: link(root), Rev: rev.String()}
	check(commit.Sign(a.private))
	var block bytes.Buffer
	check(commit.MarshalCBOR(&block))
	return block.Bytes()
}

func (a *Account) apply(write Write, diff *collector) *comatproto.SyncSubscribeRepos_RepoOp {
	var value *gocid.Cid
	if write.Record != nil {
		value = new(link(cid.Sum(write.Record)))
		diff.blocks = append(diff.blocks, write.Record)
	}
	prev := must(repo.ApplyOp(&a.tree, write.Path, value)).Prev
	if a.tree.IsEmpty() {
		a.tree = mst.NewEmptyTree() // indigo would keep the height that the tree had
	}
	action := "update"
	if value == nil {
		action = "delete"
	} else if prev == nil {
		action = "create"
	}
	return &comatproto.SyncSubscribeRepos_RepoOp{Action: action, Path: write.Path, Cid: (*lexutil.LexLink)(value), Prev: (*lexutil.LexLink)(prev)}
}

// collector keeps the blocks that indigo puts into it. Nothing else is called.
type collector struct {
	blockstore.Blockstore
	blocks [][]byte
}

func (c *collector) Put(_ context.Context, block blocks.Block) error {
	c.blocks = append(c.blocks, block.RawData())
	return nil
}

func link(c cid.CID) gocid.Cid { return must(gocid.Cast(c.Link())) }
