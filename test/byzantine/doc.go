// Package byzantine tests the promises against nodes that hold real keys and break the protocol.
//
// Each test plays a workload on 15 processes, some of which run the program in ./adversary, and holds the
// record against the promises. It then reads the Byzantine nodes' logs to see that each attack was
// really told, and asks the honest nodes whom they blame.
package byzantine
