// Package idle watches sockets that no goroutine waits on. The collector scans every
// goroutine's stack in each cycle, which for thousands of quiet hosts delays live events.
package idle

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Watcher is ready as it is, and safe for concurrent use. Once used, it lasts as long as the process.
type Watcher struct {
	opened sync.Once
	err    error
	epoll  int

	mu sync.Mutex
	// A closed socket's entry stays until its descriptor is used again.
	wake map[int32]func()
}

func (w *Watcher) open() error {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.SetNonblock(epoll, true) // so that the runtime polls it, and it takes no thread
	}
	if err != nil {
		return err
	}
	raw, err := os.NewFile(uintptr(epoll), "epoll").SyscallConn()
	if err != nil {
		return err
	}
	w.epoll, w.wake = epoll, map[int32]func(){}
	go func() { _ = raw.Read(w.dispatch) }()
	return nil
}

// Notify calls wake, which must not block, once the socket is readable. It may do so too early.
func (w *Watcher) Notify(socket syscall.RawConn, wake func()) (err error) {
	if w.opened.Do(func() { w.err = w.open() }); w.err != nil {
		return w.err
	}
	closed := socket.Control(func(fd uintptr) {
		w.mu.Lock()
		w.wake[int32(fd)] = wake
		w.mu.Unlock()
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLONESHOT, Fd: int32(fd)}
		if err = unix.EpollCtl(w.epoll, unix.EPOLL_CTL_MOD, int(fd), &event); errors.Is(err, unix.ENOENT) {
			err = unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, int(fd), &event)
		}
	})
	return errors.Join(closed, err)
}

// dispatch empties the queue of ready sockets, and has the runtime wait for more.
func (w *Watcher) dispatch(uintptr) (done bool) {
	var ready [128]unix.EpollEvent
	for {
		n, err := unix.EpollWait(w.epoll, ready[:], 0)
		for _, event := range ready[:max(n, 0)] {
			w.mu.Lock()
			wake := w.wake[event.Fd]
			w.mu.Unlock()
			wake()
		}
		if n < len(ready) && !errors.Is(err, unix.EINTR) {
			return false
		}
	}
}
