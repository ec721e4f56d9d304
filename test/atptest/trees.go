package atptest

import (
	"fmt"
	"slices"

	"github.com/bluesky-social/indigo/atproto/repo/mst"
	gocid "github.com/ipfs/go-cid"

	"driftwood.example/driftwood/internal/atproto/cid"
)

// Tree is the root and the blocks of a tree, which need not be well-formed.
type Tree struct {
	Root   cid.CID
	Blocks [][]byte
}

// Entry is one entry of a node, as it is encoded. Its record is always Leaf.
type Entry struct {
	Prefix int
	Suffix string
	Right  *Tree
}

// Leaf is the record of every Entry.
var Leaf = Record("leaf")

// Node returns the tree under one node, without checking anything.
func Node(left *Tree, entries ...Entry) *Tree {
	tree, known := &Tree{Blocks: [][]byte{Leaf}}, map[*Tree]bool{}
	adopt := func(child *Tree) *gocid.Cid {
		if child == nil {
			return nil
		}
		if !known[child] {
			tree.Blocks, known[child] = append(tree.Blocks, child.Blocks...), true
		}
		return new(link(child.Root))
	}
	node := mst.NodeData{Left: adopt(left)}
	for _, e := range entries {
		node.Entries = append(node.Entries, mst.EntryData{PrefixLen: int64(e.Prefix), KeySuffix: []byte(e.Suffix), Value: link(cid.Sum(Leaf)), Right: adopt(e.Right)})
	}
	block, _, err := node.Bytes()
	check(err)
	tree.Root, tree.Blocks = cid.Sum(block), append(tree.Blocks, block)
	return tree
}

// KeyAt returns a key that starts with the prefix and lives at the given height.
func KeyAt(prefix string, height int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(prefix, i); mst.HeightForKey([]byte(key)) == height {
			return key
		}
	}
}

// Row returns well-formed entries of one height, all with the same subtree.
func Row(count, height int, right *Tree) []Entry {
	entries, previous := make([]Entry, count), ""
	for i := range entries {
		key := KeyAt(fmt.Sprintf("row/%05d-", i), height)
		shared := mst.CountPrefixLen([]byte(previous), []byte(key))
		entries[i], previous = Entry{Prefix: shared, Suffix: key[shared:], Right: right}, key
	}
	return entries
}

// HostileTrees returns trees that each break one rule, by the name of the fault.
func HostileTrees() map[string]*Tree {
	entry := func(prefix string, height int, right *Tree) Entry {
		return Entry{Suffix: KeyAt(prefix, height), Right: right}
	}
	leaf := func(prefix string) *Tree { return Node(nil, entry(prefix, 0, nil)) }
	twice, explosive, chain := leaf("c"), leaf("z"), leaf("a")
	for height := 1; height <= 4; height++ {
		explosive = Node(explosive, Row(100, height, explosive)...)
	}
	for range 500 {
		chain = Node(chain)
	}
	key := KeyAt("a", 0)
	reordered := []byte("\xa2\x61l\xf6\x61e\x80")
	return map[string]*Tree{
		"a child linked twice":          Node(nil, entry("b", 1, twice), entry("d", 1, twice)),
		"10^8 paths to one leaf":        explosive,
		"a long chain of empty nodes":   Node(chain, entry("b", 3, nil)),
		"too wide":                      Node(nil, Row(513, 0, nil)...),
		"a key too long":                Node(nil, entry(string(slices.Repeat([]byte("k"), 1024)), 0, nil)),
		"an empty key":                  Node(nil, Entry{}),
		"a first entry with a prefix":   Node(nil, Entry{Prefix: 1, Suffix: key}),
		"a prefix longer than the key":  Node(nil, Entry{Suffix: key}, Entry{Prefix: 200, Suffix: "x"}),
		"a negative prefix":             Node(nil, Entry{Suffix: key}, Entry{Prefix: -1, Suffix: "x"}),
		"a prefix that could be longer": Node(nil, entry("aa", 0, nil), entry("ab", 0, nil)),
		"a key twice":                   Node(nil, Entry{Suffix: key}, Entry{Prefix: len(key)}),
		"keys out of order":             Node(nil, entry("b", 0, nil), entry("a", 0, nil)),
		"mixed heights":                 Node(nil, entry("a", 0, nil), entry("b", 1, nil)),
		"a skipped level":               Node(leaf("a"), entry("b", 2, nil)),
		"a child below a leaf":          Node(leaf("a"), entry("b", 0, nil)),
		"a child left of its range":     Node(nil, entry("b", 1, leaf("a"))),
		"a child right of its range":    Node(leaf("c"), entry("b", 1, nil)),
		"a grandchild out of range":     Node(Node(nil, entry("a", 1, leaf("d"))), entry("c", 2, nil)),
		"an empty leaf":                 Node(Node(nil), entry("b", 1, nil)),
		"a root without entries":        Node(leaf("a")),
		"fields out of order":           {Root: cid.Sum(reordered), Blocks: [][]byte{reordered}},
	}
}
