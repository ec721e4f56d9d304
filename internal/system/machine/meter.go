package machine

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// meterPeriod is long beside the kernel's tick of 10 ms.
const meterPeriod = 250 * time.Millisecond

// Meter measures how busy the process's cores are. The zero value is ready for use.
type Meter struct {
	at         time.Time
	last       cpuTimes
	busy, load float64
}

// cpuTimes are seconds so far: of the process, and of the cores that it may run on.
type cpuTimes struct{ process, busy, all float64 }

// Busy returns the share of the last half second and of the last few seconds, or 0 where there is no /proc. The process's own time
// shows a container's quota, and that of its cores shows the kernel's work and other programs'.
func (m *Meter) Busy() (busy, load float64) {
	if elapsed := time.Since(m.at); elapsed >= meterPeriod {
		now := readTimes()
		if all := now.all - m.last.all; all > 0 && !m.at.IsZero() {
			busy := max((now.process-m.last.process)/elapsed.Seconds()/float64(cores), (now.busy-m.last.busy)/all)
			m.busy += (busy - m.busy) / 2
			m.load += (busy - m.load) / 10
		}
		m.at, m.last = time.Now(), now
	}
	return m.busy, m.load
}

func readTimes() (times cpuTimes) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return times
	}
	self, _ := fs.Self()
	process, _ := self.Stat()
	status, _ := self.NewStatus()
	system, _ := fs.Stat()
	times.process = process.CPUTime()
	for number, c := range system.CPU {
		if slices.Contains(status.CpusAllowedList, uint64(number)) {
			busy := c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
			times.busy, times.all = times.busy+busy, times.all+busy+c.Idle+c.Iowait
		}
	}
	return times
}
