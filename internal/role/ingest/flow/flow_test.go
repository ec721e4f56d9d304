package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

const prompt = 250 * time.Millisecond

func TestNothingWaitsWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	for _, consumers := range []int{0, 40, 300} {
		seeded(t, func(w *world, _ []*host) {
			w.consumers = consumers
			w.add(1, 3, megabyte)
			w.add(1, 20, megabyte)[0].repeats = true
			w.queue.Hear(Pressure{Unstarted: true}, w.now) // a new relay, and not one that has restarted
			w.run(2 * time.Second)
			w.run(10 * time.Second)
			require.Less(t, w.p99(w.order), 50*time.Millisecond, consumers)
			require.Empty(t, throttles(w.order))
		})
	}
}

func TestAFloodDelaysOnlyItself(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size         int
		relay, links float64
		repeats      bool
		consumers    int
		cause        model.Throttle
	}{
		"28 KB on a slow disk":   {28_000, 60, 1000, false, 1, model.ThrottleBusy},
		"1 MB on a slow disk":    {megabyte, 60, 1000, false, 1, model.ThrottleBusy},
		"28 KB under a crowd":    {28_000, 60, 1000, false, 300, model.ThrottleBusy},
		"1 MB under a crowd":     {megabyte, 60, 1000, false, 300, model.ThrottleBusy},
		"28 KB on narrow links":  {28_000, 400, 20, false, 300, model.ThrottleConsumers},
		"1 MB on narrow links":   {megabyte, 400, 30, false, 300, model.ThrottleConsumers},
		"repeats on a slow core": {100_000, 60, 20, true, 300, model.ThrottleBusy},
	} {
		t.Run(name, func(t *testing.T) {
			seeded(t, func(w *world, healthy []*host) {
				w.relay, w.links, w.consumers = c.relay*megabyte, c.links*megabyte, c.consumers
				w.run(3 * time.Second)
				flood := w.add(1, 300*megabyte/float64(c.size), c.size)
				flood[0].repeats = c.repeats
				for range 2 {
					w.run(10 * time.Second)
					require.Less(t, w.p99(healthy), prompt)
					require.Empty(t, throttles(healthy))
				}
				require.Contains(t, throttles(flood), c.cause)
			})
		})
	}
}

func TestAFloodStopsAsSoonForAFewConsumersAsForAll(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers, w.links, w.minority = 100, 60*megabyte, true
		w.run(2 * time.Second)
		w.add(1, 100, megabyte)
		w.run(10 * time.Second)
		t.Log(w.p99(healthy))
		require.Less(t, w.p99(healthy), 200*time.Millisecond)
	})
}

func TestAHostGetsAllThatIsFreeWhateverTheCrowd(t *testing.T) {
	t.Parallel()
	for _, consumers := range []int{3, 300, 10_000} {
		seeded(t, func(w *world, _ []*host) {
			w.consumers = consumers
			small := w.add(1, 100, 200_000)
			w.run(20 * time.Second)
			w.run(5 * time.Second)
			require.Less(t, w.p99(small), prompt, consumers)
		})
	}
}

func TestTheBacklogOfAHostWithMostAccountsIsNoFlood(t *testing.T) {
	t.Parallel()
	for accounts, fast := range map[int64]bool{20_000: true, 20: false} {
		seeded(t, func(w *world, _ []*host) {
			w.run(2 * time.Second)
			late := behind(time.Hour, w.add(1, 50, 10*usualSize))
			late[0].Configure(model.Host{Accounts: accounts})
			w.run(time.Second)
			require.Equal(t, fast, sent(late) > 0.93*w.relay, sent(late))
		})
	}
}

func TestAFloodDoesNotInheritTheRateOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers = 30
		cheap := w.add(1, 1500, 100_000)[0]
		w.run(8 * time.Second)
		cheap.next, w.links = w.now.Add(time.Hour), 1000*megabyte
		w.run(time.Second)
		w.links = 40 * megabyte
		w.add(1, 150, megabyte)
		w.run(5 * time.Second)
		require.Less(t, w.p99(healthy), prompt)
	})
}

func TestLiveHostsGoFirstWhenThoseBehindCannotEvenKeepTheirPace(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.relay = 25 * megabyte
		behind(time.Minute, w.add(300, 12, usualSize))
		w.run(4 * time.Second)
		w.run(4 * time.Second)
		require.Less(t, w.p99(healthy), time.Second)
	})
}

func TestASurgeThatFitsDelaysNobody(t *testing.T) {
	t.Parallel()
	for consumers, c := range map[int]struct{ rate, times float64 }{300: {500, 8}, 10_000: {1000, 5}, 2000: {2000, 3}} {
		seeded(t, func(w *world, _ []*host) {
			w.consumers, w.accounts = consumers, 2000
			large := w.add(1, c.rate, usualSize)
			large[0].Configure(model.Host{Accounts: 1000})
			w.run(3 * time.Second)
			for _, h := range w.order {
				h.rate *= c.times
			}
			w.run(7 * time.Second)
			require.Less(t, w.p99(large), 100*time.Millisecond, "%d consumers, %v", consumers, c)
		})
	}
}

func TestOverloadKeepsTheRateAndSparesSmallHosts(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.relay = 40 * megabyte
		large := w.add(30, 300, usualSize)
		w.run(20 * time.Second)
		require.Greater(t, sent(w.order)/20, 0.97*w.relay)
		require.Less(t, w.p99(healthy), prompt)
		require.Equal(t, model.ThrottleBusy, w.queue.Throttle(w.now))
		queued := 0
		for _, h := range large {
			require.InEpsilon(t, sent(large)/30, h.bytes, 0.05)
			queued += h.Lane.bytes
		}
		require.Less(t, queued, memory/4, "the backlog waits at the hosts")
	})
}

func TestAHostWithMoreAccountsGetsMore(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.relay = 30 * megabyte
		pair := w.add(2, 10_000, usualSize)
		pair[0].Configure(model.Host{Accounts: 1000})
		w.run(5 * time.Second)
		require.Greater(t, pair[0].bytes, 4*pair[1].bytes)
		require.Positive(t, pair[1].bytes)
	})
}

func TestTheBacklogOfAPauseIsReadAtOnce(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers, w.links = 300, 100*megabyte
		w.run(3 * time.Second)
		w.stalledUntil = w.now.Add(time.Second)
		w.run(time.Second + 200*time.Millisecond)
		w.run(time.Second)
		require.Less(t, w.p99(healthy), 50*time.Millisecond)
	})
}

func TestConsumersThatAreLateByThemselvesLeaveNoCutBehind(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers = 40
		w.run(3 * time.Second)
		_, before := w.queue.Limits()
		w.linksBusy = w.now.Add(2 * time.Second)
		w.run(2*time.Second + 2*hearing)
		_, budget := w.queue.Limits()
		require.InEpsilon(t, before, budget, 0.2)
	})
}

func TestALongWayToTheReceiptIsNoQueue(t *testing.T) {
	t.Parallel()
	for _, way := range [][2]time.Duration{{400 * time.Millisecond, 0}, {20 * time.Millisecond, 700 * time.Millisecond}} {
		seeded(t, func(w *world, _ []*host) {
			w.run(time.Second)
			w.trip, w.fence = way[0], way[1]
			w.add(40, 100, usualSize)
			w.run(20 * time.Second)
			w.run(5 * time.Second)
			require.Less(t, w.p99(w.order), way[0]+way[1]+100*time.Millisecond)
		})
	}
}

func TestAQuorumThatBecomesSlowAddsOnlyItsOwnDelay(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.add(20, 97, usualSize)
		w.run(5 * time.Second)
		w.quorum = 500 * time.Millisecond
		w.run(4 * time.Second)
		require.Less(t, w.p99(healthy), w.quorum+100*time.Millisecond)
	})
}

func TestOneLateEdgeDoesNotLetASlowQuorumBoundTheRate(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.add(20, 97, usualSize)
		w.run(5 * time.Second)
		w.quorum, w.noise = 500*time.Millisecond, time.Second
		w.run(20 * time.Second)
		require.Less(t, w.p99(healthy), w.quorum+100*time.Millisecond)
	})
}

func TestPacedPollsDelayNoEventByMoreThanOneFromTheFirstSecond(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.paced, w.fence = true, 800*time.Millisecond
		w.add(40, 100, usualSize)
		for range 5 {
			w.run(2 * time.Second)
			require.Less(t, w.p99(w.order), w.fence+100*time.Millisecond)
		}
	})
}

func TestTheBurstsOfPacedPollsDoNotPassForSlowConsumers(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.paced, w.fence, w.links = true, 800*time.Millisecond, 60*megabyte
		w.queue.Hear(Pressure{Unstarted: true}, w.now)
		w.add(1, 5000, usualSize) // its size is not known yet, so all of it comes out of the budget
		for range 10 {
			w.run(2 * time.Second)
			require.Less(t, w.p99(w.order), w.fence+400*time.Millisecond)
		}
	})
}

func TestUnderPacedPollsABacklogFillsTheConsumersLinksAndDelaysNoOtherHostForLong(t *testing.T) {
	t.Parallel()
	for _, links := range []float64{35, 50} {
		seeded(t, func(w *world, healthy []*host) {
			w.paced, w.fence, w.links, w.consumers = true, 800*time.Millisecond, links*megabyte, 300
			behind(time.Hour, w.add(60, 50, usualSize))
			w.run(20 * time.Second)
			require.Less(t, w.p99(healthy), 2*time.Second)
			w.run(20 * time.Second)
			require.Greater(t, sent(w.order)/20, 0.8*links*megabyte)
			require.Less(t, w.p99(healthy), 2*time.Second)
		})
	}
}

func TestUnderPacedPollsABacklogGoesAsFastAsTheRelayAndItsMemoryAllow(t *testing.T) {
	t.Parallel()
	for room, want := range map[int]float64{fenced: 380 * megabyte, 128 << 20: 140 * megabyte} {
		seeded(t, func(w *world, healthy []*host) {
			w.paced, w.fence, w.queue = true, 800*time.Millisecond, NewQueue(memory, room, w.now)
			behind(time.Hour, w.add(1, 50, 10*usualSize))[0].Configure(model.Host{Accounts: 20_000})
			w.run(4 * time.Second)
			w.run(8 * time.Second)
			require.Greater(t, sent(w.order)/8, want)
			require.Less(t, w.p99(healthy), w.fence+prompt)
		})
	}
}

func TestUnderPacedPollsANewBacklogDoesNotBuryALoneConsumer(t *testing.T) {
	t.Parallel()
	for _, links := range []float64{60, 125, 250} {
		seeded(t, func(w *world, healthy []*host) {
			w.paced, w.fence, w.links = true, 800*time.Millisecond, links*megabyte
			w.run(3 * time.Second)
			behind(time.Hour, w.add(60, 5, 10*usualSize))
			for range 2 {
				w.run(4 * time.Second)
				require.Less(t, w.p99(healthy), 2*time.Second, links)
			}
			require.Greater(t, sent(w.order)/4, 0.7*w.links)
		})
	}
}

func TestUnderPacedPollsASmallHostsBacklogSoonHasTheRelaysRate(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.paced, w.fence = true, 800*time.Millisecond
		w.run(3 * time.Second)
		alone := behind(time.Hour, w.add(1, 50, 10*usualSize))
		w.run(4 * time.Second)
		require.Greater(t, sent(alone), 700.0*megabyte)
		require.Less(t, w.p99(healthy), w.fence+prompt)
	})
}

func TestUnderPacedPollsOneHostDoesNotBuryALoneConsumer(t *testing.T) {
	t.Parallel()
	for _, links := range []float64{40, 60, 125, 200, 250} {
		seeded(t, func(w *world, healthy []*host) {
			w.paced, w.fence, w.links = true, 800*time.Millisecond, links*megabyte
			w.run(3 * time.Second)
			behind(time.Hour, w.add(1, 50, 10*usualSize))
			for range 3 {
				w.run(4 * time.Second)
				require.Less(t, w.p99(healthy), 2*time.Second, links)
			}
		})
	}
}

func TestAnOutageOfPacedPollsDoesNotFillTheRoomForThem(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.paced, w.fence, w.links, w.consumers = true, 800*time.Millisecond, 80*megabyte, 300
		behind(time.Hour, w.add(60, 5, 10*usualSize))
		w.run(20 * time.Second)
		w.fence = time.Hour
		w.run(10 * time.Second)
		require.Less(t, float64(w.queue.flight.used), 2*w.links)
	})
}

func TestABacklogGoesAsFastAsTheRelayAndConsumersAllow(t *testing.T) {
	t.Parallel()
	for _, limits := range [][2]float64{{50, 1000}, {400, 50}} {
		seeded(t, func(w *world, healthy []*host) {
			w.relay, w.links, w.consumers = limits[0]*megabyte, limits[1]*megabyte, 300
			behind(time.Hour, w.add(60, 50, usualSize))
			w.run(5 * time.Second)
			require.Less(t, w.p99(healthy), time.Second)
			w.run(15 * time.Second)
			require.Greater(t, sent(w.order)/15, 0.9*50*megabyte)
			require.Less(t, w.p99(healthy), prompt)
		})
	}
}

func TestABusyLiveHostIsNotDelayedByManyThatCatchUp(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.relay = 50 * megabyte
		behind(time.Hour, w.add(300, 3, usualSize))
		w.run(5 * time.Second)
		w.run(10 * time.Second)
		require.Greater(t, sent(w.order)/10, 0.9*w.relay)
		require.Less(t, w.p99(healthy), prompt)
	})
}

func TestAfterARestartTheBacklogWaitsForTheCrowdToReturn(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers = 0
		late := behind(time.Hour, w.add(30, 1, usualSize))
		w.run(crowdsReturn)
		require.Less(t, sent(late), 2*trickle*crowdsReturn.Seconds())
		require.Less(t, w.p99(healthy), 50*time.Millisecond)
		w.run(200 * time.Millisecond)
		w.run(time.Second)
		require.Greater(t, sent(w.order), 0.8*w.relay)
	})
}

func TestTheEndOfAnOutageLetsLittleOutAtOnce(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers = 300
		behind(time.Minute, w.add(60, 10, usualSize)) // this widens the window
		w.run(30 * time.Second)
		w.links, w.fence = 30*megabyte, 20*time.Second
		var worst time.Duration
		for range 400 {
			w.run(100 * time.Millisecond)
			if worst = max(worst, w.linksBusy.Sub(w.now)); worst > 100*time.Millisecond {
				w.fence = 0
			}
		}
		require.Positive(t, worst)
		require.Less(t, worst, 600*time.Millisecond)
	})
}

func TestTheBudgetComesBackQuicklyBesideMuchLiveTraffic(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.links = 1000, 25*megabyte
		late := behind(time.Hour, w.add(30, 100, usualSize))
		w.run(5 * time.Second)
		w.links, w.linksBusy = 200*megabyte, w.now
		w.run(2 * time.Second)
		w.run(time.Second)
		require.Greater(t, sent(late), 2.0*30*100*usualSize)
	})
}

func TestAShutWindowCostsLiveHostsNothingAndOthersOnlySoMuchGround(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.consumers, w.links = 1000, 1000
		late := behind(time.Hour, w.add(20, 100, usualSize))
		healthy[0].clock, healthy[1].clock = -time.Hour, time.Hour
		w.run(5 * time.Second)
		require.Less(t, sent(late)/5, 0.5*20*100*usualSize)
		w.run(mostLost)
		w.run(20 * time.Second)
		for _, h := range healthy {
			require.Less(t, w.now.Sub(h.next), 50*time.Millisecond)
			require.Less(t, len(h.items), 3)
		}
		for _, h := range late {
			require.Less(t, w.now.Sub(h.next), time.Hour+mostLost)
		}
		require.Less(t, sent(late)/20, 1.2*20*100*usualSize)
		require.Equal(t, []model.Throttle{model.ThrottleConsumers}, throttles(late))
	})
}

func TestLargeHostsOfABusyNetworkKeepTheirPaceAndMakeUpAPauseWithNoBudget(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.links, w.accounts = 10_000, 1000, 100_000_000
		large := w.add(90, 300, usualSize)
		for _, h := range large {
			h.Configure(model.Host{Accounts: 1_000_000})
		}
		w.run(4 * time.Second)
		w.stalledUntil = w.now.Add(time.Second)
		w.run(3 * time.Second)
		for _, h := range large {
			require.Less(t, w.now.Sub(h.next), 50*time.Millisecond)
			require.Less(t, len(h.items), 10)
		}
	})
}

func TestAFloodDoesNotRaiseItsOwnPace(t *testing.T) {
	t.Parallel()
	for _, accounts := range []int64{1, 30, 600} {
		seeded(t, func(w *world, _ []*host) {
			w.consumers, w.links, w.accounts = 10_000, 1000, 1000
			flood := w.add(1, 3000, 100_000)
			flood[0].Configure(model.Host{Accounts: accounts})
			w.run(15 * time.Second)
			w.run(5 * time.Second)
			require.Less(t, sent(flood)/5, 1.1*(trickle+assuredRate*(1+leastShared*float64(accounts)/1000)))
		})
	}
}

func TestAScarceBudgetIsSharedAndAHostThatWasOnceBehindNeedsNone(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.links = 1000, 1000
		late := behind(time.Hour, w.add(100, 0.2, usualSize))
		w.run(5 * time.Second)
		small := w.add(10, 1, usualSize)
		for _, h := range small {
			h.behind, h.lastLag, h.leastLag = true, time.Minute, time.Minute
		}
		w.run(10 * time.Second)
		for _, h := range late {
			require.InEpsilon(t, sent(late)/100, h.bytes, 0.5)
		}
		require.Empty(t, throttles(small))
	})
}

func TestAScarceBudgetIsSharedByBytesWhateverTheFramesSize(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers, w.links = 1000, 1000
		late := behind(time.Hour, w.add(1, 1, usualSize))
		w.add(1, 100, megabyte)
		w.run(5 * time.Second)
		w.run(20 * time.Second)
		require.Greater(t, sent(late)/20, 0.4*trickle)
	})
}

func TestABacklogSlowsBeforeTheStoresFill(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		w.free, w.freeing = 2000*megabyte, 40*megabyte
		late := behind(time.Hour, w.add(100, 2, 10*usualSize))
		w.run(time.Minute)
		require.Greater(t, w.leastFree, int64(200*megabyte))
		require.Contains(t, throttles(late), model.ThrottleRoom)
		require.Less(t, w.p99(healthy), prompt)
	})
}

func TestFloodsLeaveRoomOnASmallDisk(t *testing.T) {
	t.Parallel()
	for count, left := range map[int]int64{1: 220, 10: 50} {
		seeded(t, func(w *world, healthy []*host) {
			w.free, w.freeing = 300*megabyte, 11*megabyte
			floods := w.add(count, 300, megabyte)
			w.run(15 * time.Second)
			require.Greater(t, w.leastFree, left*megabyte)
			require.Contains(t, throttles(floods), map[int]model.Throttle{1: model.ThrottleQuota, 10: model.ThrottleRoom}[count])
			require.Empty(t, throttles(healthy))
		})
	}
}

func TestAHostsOwnLimitsStopOnlyIt(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		limited, paused := healthy[0], healthy[1]
		limited.Configure(model.Host{Limits: model.Limits{EventsPerSecond: 10}})
		paused.Pause(true)
		w.run(5 * time.Second)
		require.InDelta(t, 60, len(limited.delays), 2, "a second's worth may come at once")
		require.Empty(t, paused.delays)
		require.Equal(t, []model.Throttle{model.ThrottleRate, model.ThrottleDirectory}, slices.Concat(throttles(healthy[:1]), throttles(healthy[1:])))
		require.Zero(t, w.queue.Throttle(w.now))

		limited.Configure(model.Host{})
		paused.Pause(false)
		w.run(time.Second)
		w.run(time.Second)
		require.Less(t, w.p99(healthy), 50*time.Millisecond)
	})
}

func TestAClearedLaneKeepsNothingEvenWhileTheRelayStands(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		large := w.add(1, 100, megabyte)[0]
		w.stalledUntil = w.now.Add(time.Second)
		for range 10 {
			w.run(100 * time.Millisecond)
			w.read(large)
			require.LessOrEqual(t, len(large.items), 1)
			large.Clear()
			large.room = nil
		}
		large.next = w.now.Add(time.Hour)
		w.run(time.Second)
		require.Zero(t, large.bytes)
		require.True(t, w.queue.Empty())
	})
}

func TestACrowdThatWantsLittleDoesNotHoldBackAHost(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, _ []*host) {
		w.consumers = 300
		large := w.add(1, 100, 50_000)
		w.run(5 * time.Second)
		w.run(20 * time.Second)
		require.Less(t, w.p99(large), prompt)
	})
}

func TestAWaitForAHostsOwnLimitIsNotTheRelays(t *testing.T) {
	t.Parallel()
	seeded(t, func(w *world, healthy []*host) {
		healthy[0].Configure(model.Host{Limits: model.Limits{EventsPerSecond: 10}})
		w.run(3 * time.Second)
		w.trip = time.Hour
		w.run(250 * time.Millisecond)
		limited := 0
		for _, b := range w.batches {
			require.Equal(t, b.item.Source == &healthy[0].source, b.item.Limited)
			if b.item.Limited {
				limited++
			}
		}
		require.Positive(t, limited)
	})
}
