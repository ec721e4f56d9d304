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

type watcher struct {
	epoll int

	mu sync.Mutex
	// A closed socket's entry stays until its descriptor is used again.
	wake map[int32]func()
}

var process = sync.OnceValues(func() (*watcher, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = unix.SetNonblock(epoll, true) // so that the runtime polls it, and it takes no thread
	}
	if err != nil {
		return nil, err
	}
	raw, err := os.NewFile(uintptr(epoll), "epoll").SyscallConn()
	if err != nil {
		return nil, err
	}
	w := &watcher{epoll: epoll, wake: map[int32]func(){}}
	go func() { _ = raw.Read(w.dispatch) }() // for as long as the process lives
	return w, nil
})

// Notify calls wake, which must not block, once the socket is readable. It may do so too early.
func Notify(socket syscall.RawConn, wake func()) error {
	w, err := process()
	if err != nil {
		return err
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
func (w *watcher) dispatch(uintptr) (done bool) {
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
