package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	gw "korvane.example/korvane/api/korvane/gateway/v1"
	"korvane.example/korvane/internal/tools/gateway/store"
)

func TestACallerWhoIsRemovedDuringItsCallDoesNothing(t *testing.T) {
	f := start(t)
	f.ask(Instruct, "Instruct", `{"instructions": [{"reference": "P", `+largePayment+`}]}`, 200, "awaiting_approval")
	list, err := f.callers.list()
	f.must(err)
	ctx := f.withPoints(context.WithValue(t.Context(), callerKey{}, list.byName["all"]))
	small := &gw.Instruction{Reference: "Q", Kind: &gw.Instruction_Transfer{Transfer: &gw.Transfer{To: "Bob", Asset: "CASH", Amount: "1.00"}}}
	for _, rights := range [][]string{{Read, Instruct, Approve}, nil} { // The first gives it a new token.
		_, err = SetCaller(t.Context(), f.store, "test", "all", rights, nil)
		f.must(err)
		_, approving := f.Approve(ctx, &gw.ApproveRequest{Reference: "P"})
		_, instructing := f.Instruct(ctx, &gw.InstructRequest{Instructions: []*gw.Instruction{small}})
		if reading := f.callers.check(callerOf(ctx)); approving == nil || instructing == nil || reading == nil {
			t.Errorf("its calls end with %v, %v and %v", approving, instructing, reading)
		}
	}
	f.signatures(0, 0)
}

func TestALoginThatIsNotLoggedOpensNoSession(t *testing.T) {
	f := start(t)
	_, err := SetCaller(t.Context(), f.store, "test", "olive", []string{Read}, new("correct-horse-battery"))
	f.must(err)
	blocked, free := make(chan struct{}), make(chan struct{})
	defer close(free)
	f.store.Later(t.Context(), func(*store.Tx) {
		close(blocked)
		<-free
	})
	<-blocked
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	request, answer := httptest.NewRequestWithContext(ended, http.MethodPost, "/api/login", strings.NewReader("user=olive&password=correct-horse-battery")), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if _, err := f.newSessions().Login(answer, request, f.log); err != context.Canceled || len(answer.Result().Cookies()) > 0 {
		t.Errorf("the login ends with %v, and sets %v", err, answer.Result().Cookies())
	}
}
