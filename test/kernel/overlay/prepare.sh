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

add() { entries="$entries, \"$src/$1/simulated.go\": \"$overlay/$(basename "$1").go.txt\""; }

if [ ! -d "$work" ]; then
	mkdir -p bin
	draft=$(mktemp -d "$work.XXXX")
	# Go takes no overlay inside the module cache, where a downloaded toolchain lies, so it is reached through a link.
	ln -s "$(go env GOROOT)" "$draft/go"
	entries="\"$PWD/test/kernel/simulated.go\": \"$overlay/kernel.go.txt\""
	for package in runtime syscall time internal/poll crypto/pbkdf2; do add $package; done

	# A goroutine inherits its process. Virtual time goes on while one waits for a lock, as it would on a real machine.
	edit runtime/runtime2.go 's/^\tbubble +\*synctestBubble$/&; process Process/' \
		's/^var isIdleInSynctest = .*/& waitReasonSyncMutexLock: true, waitReasonSyncRWMutexRLock: true, waitReasonSyncRWMutexLock: true,/'
	edit runtime/sema.go '/^func poll_runtime_Semacquire/,/^}/s/waitReasonSemacquire/waitReasonSyncMutexLock/'
	edit runtime/proc.go 's/newg.bubble = callergp.bubble$/&; newg.process = callergp.process/' 's/^\tgp.bubble = nil$/&; gp.process = nil/' \
		's/^const randomizeScheduler = .*/const randomizeScheduler = true/'
	edit runtime/chan.go 's/^\treturn true, success$/awaitTurn(); &/'
	edit runtime/select.go 's/^\treturn casi, recvOK$/awaitTurn(); &/'
	edit runtime/time.go 's/gopark\(nil, nil, waitReasonSleep.*/&; awaitTurn()/' 's/return sec, nsec, 0$/return simulatedNow(bubble.now)/'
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

	echo "{\"Replace\": {$entries}}" >"$draft/overlay.json"
	mv -T "$draft" "$work" 2>/dev/null || rm -rf "$draft" # another run was first
fi
export GOROOT="$work/go" GOFLAGS="${GOFLAGS:-} -overlay=$work/overlay.json" PATH="$work/go/bin:$PATH"
