# K121: a dead connection to a host that answers no pings was kept for ten minutes

**Found by** a model-run check of real hosts' habits.

**How it showed.** The connection was black-holed, and the host's commits came ten minutes late.

**Cause.** Without pongs, only a new connection tells a dead one from a quiet one, and the limit was long for all.

**Fix.** A connection that has brought an event, if only the repeat of our last, is replaced after 90 s of silence.

**Cost.** A quiet host of that kind is dialled every 90 s.

**What remains.** A connection that has brought nothing keeps its ten minutes, since a host that is slow to begin its replay would otherwise never be read. Nothing is lost meanwhile, and a check or `requestCrawl` replaces it sooner.

**Tests.** `TestADeadConnectionToAHostThatAnswersNoPingsIsSoonFound`.
