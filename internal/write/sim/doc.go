// Package sim tests package replica in a deterministic simulation. All of it is test code.
//
// The real protocol, frame codec and recovery rules run against a simulated clock, network, controller, log and store.
// One seed fixes the cluster's shape, the load and every fault, so a failure can be replayed:
//
//	go test ./internal/write/sim -run RandomFaults -seeds 100000
//	go test ./internal/write/sim -run RandomFaults -first 4711 -seeds 1 -story -v
//
// After every event it checks that no position has held two different entries, that acknowledged writes form one history
// and are on enough disks, and that any replica which would answer a read has them all. When the faults stop, the cluster
// must heal, and then take the loss of one node within the promised times.
//
// The files widen_*_test.go run package cluster/widen on top of that, with gateways, samples and deletions:
//
//	go test ./internal/write/sim -run MetricsWiden -seeds 15000 -timeout 1h
package sim
