/* Lock, decide and apply, for one cycle.
 *
 * Seven authorities, two of whom lie, settle on two honest ledgers. The liars
 * are not processes: they have signed everything, so three honest signatures
 * make a certificate, and they help with nothing, so progress needs all five.
 * Spin tries every order of events, and so every delay. Messages are facts that
 * stay true once sent, which covers loss with resending, duplicates and replays.
 *
 * By default this is our design: the council's log decides, and authorities
 * sign afterwards. Each of these, given with -D, is a design that we refused:
 *
 *   SIGN_ONCE   no log: each authority signs the first verdict that it can justify
 *   SIGN_AGAIN  the same, but it may sign abort as well, to get out of a split
 *   TIMER       a ledger unlocks by itself if the certificate is slow
 *   ANY_ORDER   a ledger takes an abort that has overtaken its lock
 */

#define HONEST   5
#define LIARS    2
#define QUORUM   5
#define ATTEMPTS 2   /* the last has cover and a long deadline, so it must commit */

mtype = { commit, abort, locked, refused };

/* How many honest authorities have signed each verdict on each attempt. */
byte commits[ATTEMPTS], aborts[ATTEMPTS];
/* The last attempt whose lock has been issued. */
byte attempt;
/* Whether five clocks have said that the first attempt is overdue. */
bool overdue;
/* What the log has decided for each attempt. */
mtype decided[ATTEMPTS];

typedef Ledger {
	mtype receipt[ATTEMPTS];
	mtype applied[ATTEMPTS];
	bool  holds[ATTEMPTS]
};
Ledger ledger[2];
byte finished;

#define exists(signed)   (signed + LIARS >= QUORUM)
#define answered(a)      (ledger[0].receipt[a] != 0 && ledger[1].receipt[a] != 0)
#define may_commit(a)    (ledger[0].receipt[a] == locked && ledger[1].receipt[a] == locked)
#define may_abort(a)     (answered(a) && !may_commit(a) || a == 0 && overdue)

/* Once enough have signed, the liars may hand a certificate to one ledger and
 * not the other, or sit on it. Only five honest signatures are sure to arrive. */
#define arrives(signed)  (signed >= QUORUM || helped && exists(signed))
bool helped;

active proctype Liars() {
	if
	:: helped = true; helped = false
	:: skip
	fi
}

active proctype Clocks() {
	if
	:: overdue = true
	:: skip
	fi
}

#if defined(SIGN_ONCE) || defined(SIGN_AGAIN)

active [HONEST] proctype Authority() {
	if
	:: d_step { may_commit(0) -> commits[0]++ }
#ifdef SIGN_AGAIN
	   if
	   :: d_step { overdue -> aborts[0]++; assert(!(exists(commits[0]) && exists(aborts[0]))) }
	   :: skip
	   fi
#endif
	:: d_step { may_abort(0) -> aborts[0]++ }
	fi
}

#define LAST 0

#else

/* Whichever verdict the log justifies first stands. The next attempt exists only after an abort. */
active proctype Log() {
	do
	:: d_step { may_commit(attempt) -> decided[attempt] = commit }; break
	:: d_step { may_abort(attempt) -> decided[attempt] = abort; attempt++ }
	od
}

/* An authority signs what the log has decided, as late as it likes. */
active [HONEST] proctype Authority() {
	byte a;
	do
	:: d_step { decided[a] == commit -> commits[a]++; assert(!exists(aborts[a])) }; break
	:: d_step { decided[a] == abort -> aborts[a]++; assert(!exists(commits[a])); a++ }
	od
}

#define LAST (ATTEMPTS - 1)

#endif

#define me    ledger[l]
#define other ledger[1 - l]

/* A ledger takes its instructions in turn: a lock, its certificate, the next lock. */
proctype Books(bit l) {
	byte a;
	do
	:: a <= attempt ->
		if
		:: d_step { me.receipt[a] = locked; me.holds[a] = true }
		:: d_step { a == 0 -> me.receipt[a] = refused }
#ifdef ANY_ORDER
		/* The abort finds nothing to unlock, and the lock comes after it. */
		:: d_step { arrives(aborts[a]) -> me.applied[a] = abort; me.holds[a] = true }; goto next
#endif
		fi;
		if
		:: d_step { arrives(commits[a]) ->
			assert(me.holds[a]);                   /* a commit is never refused */
			assert(other.applied[a] != abort);     /* both ledgers end alike */
			me.applied[a] = commit; me.holds[a] = false };
		   break
		:: d_step { arrives(aborts[a]) ->
			assert(other.applied[a] != commit);
			me.applied[a] = abort; me.holds[a] = false }
#ifdef TIMER
		:: d_step { a == 0 -> assert(other.applied[a] != commit); me.applied[a] = abort; me.holds[a] = false }
#endif
		fi;
next:		if
		:: a == LAST -> break
		:: else -> a++
		fi
	od;
	finished++
}

#define free(l)     (!ledger[l].holds[0] && !ledger[l].holds[1])
#define settled(l)  ((ledger[l].applied[0] == commit) + (ledger[l].applied[1] == commit))

/* A ledger that waits for ever is a deadlock, which Spin reports by itself. If both
 * come to an end, nothing may be left locked, and the cycle is committed once on each. */
init {
	atomic { run Books(0); run Books(1) };
	finished == 2;
	assert(free(0) && free(1));
	assert(settled(0) == settled(1) && (settled(0) == 1 || LAST == 0))
}
