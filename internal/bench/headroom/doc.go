// Package headroom has only a benchmark. It runs three real controllers against a mock of the largest fleet, while 20,000
// dashboards open within a minute. docs/internals/planner.md has its command and figures.
package headroom
