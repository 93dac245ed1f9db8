// Package netting tests, on real processes, that netting can stop neither settlement nor reads.
package netting
