package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestParseShards(t *testing.T) {
	for text, want := range map[string]string{
		"all": "0,1,2,3", "none": "none", "3, 0-1,1": "0,1,3", "4": "", "2-1": "", "-1": "", "": "", "1,,2": "",
	} {
		shards, err := ParseShards(text, 4)
		if got := FormatShards(shards); (err != nil) != (want == "") || err == nil && got != want {
			t.Errorf("%q gave %s, %v", text, got, err)
		}
	}
}

func TestParseWorkerID(t *testing.T) {
	for name, want := range map[string]string{
		"authority/2": "authority/2", "authority/2/254": "authority/2/254", "reserve/1": "reserve/1",
		"authority/2/0": "no worker", "authority/2/255": "no worker", "reserve/1/1": "has no workers", "authority/7/1": "no node",
	} {
		if id, err := ParseWorkerID(name); !strings.Contains(fmt.Sprint(err), want) && (err != nil || id.String() != want) {
			t.Errorf("%q gave %s, %v", name, id, err)
		}
	}
}
