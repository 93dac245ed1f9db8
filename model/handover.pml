/*
 * How one epoch ends: by the council's handover, or by its recovery. The council has signed, and is then lost.
 * Each ledger is one process, since its log puts all in one order. With UNCOUNTERSIGNED the council's word is enough.
 */
bool dismissed[2], countersigned[2], witnessed[2];

#ifdef UNCOUNTERSIGNED
#define handover true
#else
#define handover (countersigned[0] || countersigned[1])
#endif
#define recovery (witnessed[0] && witnessed[1])

active [2] proctype ledger() {
	do
	:: atomic { !dismissed[_pid] -> dismissed[_pid] = true }
	/* A dismissed ledger countersigns less than this allows. */
	:: atomic { !countersigned[_pid] && !witnessed[_pid] -> countersigned[_pid] = true; assert(!recovery) }
	:: atomic {
		dismissed[_pid] && !countersigned[_pid] && !witnessed[_pid] && (_pid == 0 || witnessed[0]) ->
		witnessed[_pid] = true;
		assert(!(handover && recovery))
	}
	/* Any other end is a deadlock, in which the epoch can end in neither way. */
	:: handover || recovery -> break
	od
}
