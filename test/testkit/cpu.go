package testkit

import (
	"syscall"
	"testing"
	"time"
)

// MeasureBytes starts a benchmark that moves size bytes in each iteration. The
// returned function ends it, and reports the whole process's CPU seconds per GB.
func MeasureBytes(b *testing.B, size int) (stop func()) {
	b.SetBytes(int64(size))
	b.ResetTimer()
	start := processCPU(b)
	return func() {
		b.StopTimer()
		b.ReportMetric((processCPU(b)-start).Seconds()/(float64(b.N)*float64(size)/1e9), "cpu-s/GB")
	}
}

// MeasureOps is like MeasureBytes, and reports the whole process's CPU time for each iteration.
func MeasureOps(b *testing.B) (stop func()) {
	b.ResetTimer()
	start := processCPU(b)
	return func() {
		b.StopTimer()
		b.ReportMetric(float64(processCPU(b)-start)/float64(b.N), "cpu-ns/op")
	}
}

func processCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
