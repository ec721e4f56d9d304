package consensus_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/volume"
)

const (
	patience = 30 * time.Second
	poll     = 5 * time.Millisecond
)

// list is a machine that remembers every entry.
type list struct {
	mu            sync.Mutex
	state, synced listState
	restores      int
	forgetful     bool // it keeps no items
	room          *room
	sending       func(file string) // if set, it is called before each file of a snapshot is sent
	folder        volume.Folder
	streams       bool
	bytes         int64 // that it claims to have
}

// room refuses restores while it is full.
type room struct {
	full    atomic.Bool
	refused atomic.Int32
}

type listState struct {
	Last  uint64
	Items []string
}

func (l *list) read() listState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return listState{l.state.Last, slices.Clip(l.state.Items)}
}

func (l *list) Applied() uint64 { return l.read().Last }

func (l *list) Apply(entries []consensus.Entry) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.state.Last = e.Index
		if e.Data != nil && !l.forgetful {
			l.state.Items = append(l.state.Items, string(e.Data))
		}
		if index, ok := e.Local.(*uint64); ok {
			*index = e.Index
		}
	}
	return nil
}

func (l *list) Sync() (uint64, error) {
	state := l.read()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.synced = state
	return state.Last, nil
}

func (l *list) Snapshot() (consensus.Snapshot, error) { return image{l.read()}, nil }

func (l *list) Restore(r io.Reader) error {
	if l.room != nil && l.room.full.Load() {
		l.room.refused.Add(1)
		return syscall.ENOSPC
	}
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	var state listState
	if err := json.Unmarshal(data, &state); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state, l.synced = state, state
	l.restores++
	return nil
}

func (l *list) Folder() volume.Folder { return l.folder }
func (l *list) Bytes() int64          { return l.bytes }

func (l *list) Check(_ volume.Folder, name string) error {
	l.sending(name)
	return nil
}

var exportedFiles = []string{"a", "b", "c"}

func (l *list) Export(to volume.Folder) (uint64, error) {
	if l.streams {
		return 0, syscall.ENOSPC
	}
	state := l.read()
	data, _ := json.Marshal(state)
	if err := to.FS.MkdirAll(to.Dir, 0o700); err != nil {
		return 0, err
	}
	for i, name := range exportedFiles {
		file, err := to.FS.Create(to.Path(name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return 0, err
		}
		_, err = file.Write(data[len(data)*i/len(exportedFiles) : len(data)*(i+1)/len(exportedFiles)])
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return 0, err
		}
	}
	return state.Last, to.Sync()
}

func (l *list) Adopt(from volume.Folder) error {
	var parts []io.Reader
	for _, name := range exportedFiles {
		file, err := from.FS.Open(from.Path(name))
		if err != nil {
			return err
		}
		defer file.Close()
		parts = append(parts, file)
	}
	return l.Restore(io.MultiReader(parts...))
}

type image struct{ listState }

func (s image) Index() uint64 { return s.Last }
func (s image) Close() error  { return nil }

func (s image) WriteTo(w io.Writer) (int64, error) {
	data, _ := json.Marshal(s.listState)
	n, err := w.Write(data)
	return int64(n), err
}

// disk is what survives a power cut.
type disk struct {
	fs    *vfs.MemFS
	state listState
}

// member is one node, through all its runs.
type member struct {
	consensus.Member
	t         testing.TB
	disk      disk
	retention core.Retention
	forgetful bool
	room      room
	sending   atomic.Pointer[func(file string)]
	streams   bool
	bytes     int64

	node    *consensus.Node
	machine *list
	stop    func()

	mu    sync.Mutex
	term  *consensus.Term
	fault func(errorfs.Op) error
}

func newMember(t testing.TB, id model.NodeID) *member {
	m := &member{Member: consensus.Member{ID: id}, t: t, disk: disk{fs: vfs.NewCrashableMem()}, stop: func() {}}
	t.Cleanup(func() { m.setFault(nil); m.stop() })
	return m
}

func (m *member) setFault(fault func(errorfs.Op) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

func (m *member) inject(op errorfs.Op) error {
	m.mu.Lock()
	fault := m.fault
	m.mu.Unlock()
	if fault == nil {
		return nil
	}
	return fault(op)
}

func listen(t testing.TB) *rpc.Network {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	network, err := rpc.New(listener, listener.Addr().String(), "a secret for the tests")
	require.NoError(t, err)
	t.Cleanup(network.Close)
	return network
}

// start runs the node at a new address, so that no test depends on getting a port back.
func (m *member) start(config consensus.Config) *member {
	if config.Net == nil {
		config.Net = listen(m.t)
	}
	m.Addr, m.machine = config.Net.Addr(), &list{state: m.disk.state, synced: m.disk.state, forgetful: m.forgetful, room: &m.room, bytes: m.bytes}
	m.machine.sending = func(file string) {
		if hook := m.sending.Load(); hook != nil {
			(*hook)(file)
		}
	}
	config.Self, config.Machine, config.Retention = m.Member, m.machine, m.retention
	config.Log = slog.New(slog.NewTextHandler(m.t.Output(), nil)).With("node", int(m.ID))
	if config.Dir == "" {
		config.Dir, config.FS = "/raft", errorfs.Wrap(m.disk.fs, errorfs.InjectorFunc(m.inject))
	}
	m.machine.folder, m.machine.streams = volume.Folder{FS: cmp.Or(config.FS, vfs.Default), Dir: config.Dir}, m.streams
	node, err := consensus.Open(config)
	require.NoError(m.t, err)
	m.node = node
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := node.Run(ctx); err != nil {
			m.t.Error(err)
		}
	})
	running.Go(func() {
		for term, err := node.Lead(ctx); err == nil; term, err = node.Lead(ctx) {
			m.mu.Lock()
			m.term = term
			m.mu.Unlock()
		}
	})
	m.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		config.Net.Close()
		m.disk = m.image()
	})
	return m
}

// shutDown is a stop with warning, in which the machine makes its state durable.
func (m *member) shutDown() {
	_, err := m.machine.Sync()
	require.NoError(m.t, err)
	m.stop()
}

func (m *member) image() disk {
	m.machine.mu.Lock()
	defer m.machine.mu.Unlock()
	return disk{m.disk.fs.CrashClone(vfs.CrashCloneCfg{}), m.machine.synced}
}

type group []*member

// newGroup returns n voters.
func newGroup(t testing.TB, n int, retention core.Retention) (g group) {
	for i := range n {
		m := newMember(t, model.NodeID(i+1))
		m.retention = retention
		g = append(g, m.start(consensus.Config{Bootstrap: i == 0}))
	}
	g.reconfigure(g...)
	return g
}

func (g group) addrs() (addrs []string) {
	for _, m := range g {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

func (g group) except(m *member) group {
	return slices.DeleteFunc(slices.Clone(g), func(other *member) bool { return other == m })
}

func (g group) leader() (leader *member, term *consensus.Term) {
	require.Eventually(g[0].t, func() bool {
		for _, m := range g {
			m.mu.Lock()
			leader, term = m, m.term
			m.mu.Unlock()
			if term != nil && term.Context().Err() == nil {
				return true
			}
		}
		return false
	}, patience, poll, "no leader")
	return leader, term
}

func (g group) reconfigure(voters ...*member) {
	var want []consensus.Member
	for _, m := range voters {
		want = append(want, m.Member)
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(poll) {
		_, term := g.leader()
		done, err := term.Reconfigure(context.Background(), want)
		if done {
			return
		}
		require.True(g[0].t, time.Now().Before(deadline), "the group did not change: %v", err)
	}
}

// commit proposes until an entry is applied. A busy machine may cause elections.
func (g group) commit(item string) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for {
		_, term := g.leader()
		err := term.Propose([]byte(item), nil).Wait(ctx)
		if err == nil {
			return
		}
		require.ErrorIs(g[0].t, err, consensus.ErrTermOver)
	}
}

// hold waits until every member has recovered and has these items, repeats aside.
func (g group) hold(items ...string) {
	for _, m := range g {
		require.Eventually(m.t, func() bool {
			return m.node.Status().Waiting == "" && slices.Equal(items, slices.Compact(slices.Clone(m.machine.read().Items)))
		}, patience, poll, "node %d", m.ID)
	}
}
