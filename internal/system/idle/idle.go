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
	// The runtime polls only the bell, which watches epoll. So a held watcher, whose bell is muted, wakes no thread.
	epoll, bell int

	mu sync.Mutex
	// A closed socket's entry stays until its descriptor is used again.
	wake map[int32]func()
	// released is not nil while the watcher is held.
	released chan struct{}
}

func (w *Watcher) ready() error {
	w.opened.Do(func() { w.err = w.open() })
	return w.err
}

func (w *Watcher) open() (err error) {
	if w.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	if w.bell, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	polled := unix.SetNonblock(w.bell, true) // so that it takes no thread
	if err := errors.Join(polled, w.setBell(unix.EPOLL_CTL_ADD, unix.EPOLLIN)); err != nil {
		return err
	}
	raw, err := os.NewFile(uintptr(w.bell), "epoll").SyscallConn()
	if err != nil {
		return err
	}
	w.wake = map[int32]func(){}
	go w.run(raw)
	return nil
}

func (w *Watcher) setBell(operation int, events uint32) error {
	return unix.EpollCtl(w.bell, operation, w.epoll, &unix.EpollEvent{Events: events})
}

// Notify calls wake in a goroutine once the socket is readable, or gives it to Take. It may do so too early.
func (w *Watcher) Notify(socket syscall.RawConn, wake func()) (err error) {
	if err := w.ready(); err != nil {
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

// Hold leaves readable sockets to Take, or ends that.
func (w *Watcher) Hold(hold bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if hold && w.released == nil {
		w.released = make(chan struct{})
	} else if !hold && w.released != nil {
		close(w.released)
		w.released = nil
	}
}

func (w *Watcher) held() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.released
}

func (w *Watcher) run(bell syscall.RawConn) {
	var released <-chan struct{}
	dispatch := func(uintptr) (done bool) {
		if released = w.held(); released == nil {
			for _, wake := range w.Take() {
				go wake()
			}
		}
		return released != nil
	}
	for bell.Read(dispatch) == nil {
		_ = w.setBell(unix.EPOLL_CTL_MOD, 0) // changing an entry that exists cannot fail
		<-released
		_ = w.setBell(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
	}
}

// Take returns the functions of the sockets that are readable, each of which must be called.
func (w *Watcher) Take() (wakes []func()) {
	if w.ready() != nil {
		return nil
	}
	var ready [128]unix.EpollEvent
	for {
		n, err := unix.EpollWait(w.epoll, ready[:], 0)
		w.mu.Lock()
		for _, event := range ready[:max(n, 0)] {
			wakes = append(wakes, w.wake[event.Fd])
		}
		w.mu.Unlock()
		if n < len(ready) && !errors.Is(err, unix.EINTR) {
			return wakes
		}
	}
}
