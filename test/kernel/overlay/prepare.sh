# Sourced from the repository's root. It sets GOROOT and GOFLAGS so that go builds with a standard library
# whose goroutines can belong to the simulated processes of test/kernel. Go's own files are left as they are.
overlay=$PWD/test/kernel/overlay
work=$PWD/bin/_overlay-$({ go version; go env GOROOT; echo "$PWD"; cat "$overlay"/*; } | cksum | cut -d' ' -f1)
src=$work/go/src

# edit FILE SCRIPT... applies sed scripts to a copy of a file. Each must change something.
edit() {
	file=$1 copy=$(echo "$1" | tr / -)
	cp "$draft/go/src/$file" "$draft/$copy"
	shift
	for script; do
		sed -E "$script" "$draft/$copy" >"$draft/edited"
		if cmp -s "$draft/edited" "$draft/$copy"; then
			echo "$file has changed in this version of Go, and $overlay/prepare.sh must follow: $script" >&2
			exit 1
		fi
		mv -f "$draft/edited" "$draft/$copy"
	done
	entries="$entries, \"$src/$file\": \"$work/$copy\""
}

# add PACKAGE [NAME] gives a package the file NAME.go.txt.
add() {
	name=${2:-$(basename "$1")}
	entries="$entries, \"$src/$1/simulated$name.go\": \"$overlay/$name.go.txt\""
}

if [ ! -d "$work" ]; then
	mkdir -p bin
	draft=$(mktemp -d "$work.XXXX")
	# Go takes no overlay inside the module cache, where a downloaded toolchain lies, so it is reached through a link.
	ln -s "$(go env GOROOT)" "$draft/go"
	entries="\"$PWD/test/kernel/simulated.go\": \"$overlay/kernel.go.txt\""
	for package in runtime syscall time internal/poll internal/runtime/maps crypto/pbkdf2; do add $package; done
	add runtime turns

	# A goroutine inherits its process. Virtual time goes on while one waits for a lock, as it would on a real machine.
	edit runtime/runtime2.go 's/^\tbubble +\*synctestBubble$/&; process Process/' \
		's/^var isIdleInSynctest = .*/& waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,/'
	edit runtime/sema.go '/^func poll_runtime_Semacquire/,/^}/s/waitReasonSemacquire/waitReasonSyncMutexLock/' \
		'/^func internal_sync_nanotime/,/^}/s/return nanotime/return time_runtimeNano/'
	edit runtime/proc.go 's/newg.bubble = callergp.bubble$/&; newg.process = callergp.process/' 's/^\tgp.bubble = nil$/&; gp.process = nil/' \
		's/^func runqput\(.*\{$/& if queuesForTurn(gp, next) { return }/' \
		'/^func park_m/,/^}/s/^\tschedule\(\)$/endTurnOfWaiter(gp); &/' 's/^func goexit0\(.*\{$/& endTurn(gp)/' \
		's/^func (gosched|goyield)_m\(.*\{$/& if yieldsTurn(gp) { schedule() }/'
	edit runtime/chan.go 's/^\treturn true, success$/awaitTurn(); &/'
	edit runtime/select.go 's/^\treturn casi, recvOK$/awaitTurn(); &/' 's/cheaprandn/randn/'
	edit runtime/time.go 's/gopark\(nil, nil, waitReasonSleep.*/&; awaitTurn()/' 's/return sec, nsec, 0$/return simulatedNow(bubble.now)/' \
		's/t.rand = cheaprand/t.rand = rand32/' 's/^\treturn time_now\(\)$/if isSimulated() { return simulatedNow(firstInstant) }; &/' \
		'/^func time_runtimeNano/,/^}/s/^\treturn nanotime/if isSimulated() { return firstInstant }; &/'
	edit time/sleep.go 's/, sendTime, c,/, sendTimeOfProcess(), c,/' 's/goFunc, f, nil/goFunc, inProcess(f), nil/'
	edit time/tick.go 's/, sendTime, c,/, sendTimeOfProcess(), c,/'
	edit os/proc.go 's/^func Exit\(code int\) \{$/& if p := runtime.CurrentProcess(); p != nil { p.Exit(code) }/'
	edit syscall/syscall_linux.go \
		's/^func (Raw)?Syscall\(.*\{$/& if runtimeInProcess() { return simulate(trap, a1, a2, a3, 0, 0, 0) }/' \
		's/^func (Raw)?Syscall6\(.*\{$/& if runtimeInProcess() { return simulate(trap, a1, a2, a3, a4, a5, a6) }/'
	edit internal/syscall/unix/fcntl_unix.go 's/:= fcntl\(.*/:= syscall.SimulatedFcntl(fd, cmd, arg)/'
	edit os/exec_posix.go 's/^func startProcess\(.*\{$/& defer runtime.EnterProcess(runtime.EnterProcess(nil))/'
	edit syscall/env_unix.go 's/^func Getenv\(.*\{$/& if env := simulatedEnviron(); env != nil { return lastSetting(env, key) }/' \
		's/^func Environ\(.*\{$/& if env := simulatedEnviron(); env != nil { return env }/'
	edit internal/poll/fd_poll_runtime.go 's/^(\t.*)runtime_(poll(Open|Close|Unblock|Reset|Wait|SetDeadline)\()/\1\2/'
	edit crypto/pbkdf2/pbkdf2.go 's/return pbkdf2.Key/return rememberedKey/' '/fips140\/pbkdf2"$/d'

	# The seed decides all else that could differ between two runs. So a collection empties no pool, clears no weak pointer and runs no cleanup.
	edit runtime/coro.go 's/^\tcanCAS := true$/from := gp; &/' 's/^\tsetGNoWB\(&mp.curg, gnext\)$/lendTurn(from, gnext); &/'
	edit runtime/rand.go 's/^func rand\(.*\{$/& if isSimulated() { return chance() }/' 's/mp.cheaprand = rand/mp.cheaprand = bootstrapRand/'
	edit runtime/alg.go 's/bootstrapRand\(\)/uint64(i+1) * 0x9e3779b97f4a7c15/'
	edit runtime/mgc.go 's/if poolcleanup != nil/& \&\& !simulating/'
	edit runtime/mcleanup.go 's/^func AddCleanup\[.*\{$/& if simulating { return Cleanup{} }/'
	edit runtime/mheap.go 's/^func internal_weak_runtime_registerWeakPointer\(.*\{$/& if simulating { return p }/' \
		's/^func internal_weak_runtime_makeStrongFromWeak\(.*\{$/& if simulating { return u }/'
	for file in map table runtime runtime_fast32 runtime_fast64; do edit internal/runtime/maps/$file.go 's/typ.Hasher\(/hashOf(typ, /'; done
	edit crypto/internal/sysrand/rand.go 's/^\t"os"$/&; "runtime"/' 's/^func Read\(.*\{$/& if runtime.FillByChance(b) { return }/'
	edit os/dir.go 's/^\treturn names, err$/slices.Sort(names); &/'

	echo "{\"Replace\": {$entries}}" >"$draft/overlay.json"
	mv -T "$draft" "$work" 2>/dev/null || rm -rf "$draft" # another run was first
fi
export GOROOT="$work/go" GOFLAGS="${GOFLAGS:-} -overlay=$work/overlay.json" PATH="$work/go/bin:$PATH"
