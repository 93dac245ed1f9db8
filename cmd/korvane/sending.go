package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
)

// repeatBy notes how the command can be repeated so that it is the same request, and no second one.
// It says so at once, since whatever is sent afterwards may be saved though the process is killed.
func (c *caller) repeatBy(how, afterwards string) error {
	c.repeat = afterwards
	_, err := fmt.Fprintf(c.cmd.ErrOrStderr(), "%s: to repeat this safely, %s\n", c.cmd.CommandPath(), how)
	return err
}

// assume is repeatBy for a flag that was not given, and whose value the command has made up. There may be several.
func (c *caller) assume(flag string, value any) error {
	if c.order != nil {
		c.order.MadeUp[flag] = fmt.Sprint(value)
		if c.order.unseen != nil {
			c.warn("it could not be checked whether another user's run of this command is unanswered: %v", c.order.unseen)
		}
	}
	given := fmt.Sprintf("--%s %v", flag, value)
	return c.repeatBy("add "+given, cmp.Or(c.repeat, "repeat the command with")+" "+given)
}

// send makes one call that may save something, within --timeout. Every such call goes through here, so that from then
// on no failure can pass for one that changed nothing.
func (c *caller) send(ctx context.Context, group protocol.Group, call func(context.Context) error) error {
	// A closed pipe must be an error like any other, and not the end of the process.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	if err := c.order.save(); err != nil {
		return err
	}
	ctx, cancel := c.limit(ctx)
	defer cancel()
	err := call(ctx)
	c.answered = err == nil
	if c.sent {
		return client.AfterSending(group, err)
	}
	unanswered, _ := errors.AsType[*client.UnansweredError](err)
	c.sent = err == nil || unanswered != nil && unanswered.MaybeSaved
	return err
}

// conclude gives the error with which a command ends its exit code. Once something may have been saved, every error
// that is not the network's answer has the code that says so.
func (c *caller) conclude(err error) error {
	err = withExitCode(err)
	chosen, _ := errors.AsType[exitError](err)
	if chosen.code == exitSayWhich {
		_ = c.order.end(false) // That only unlocks the note.
		return err
	}
	if chosen.code == exitAlreadyMade {
		return err
	}
	if chosen.code == exitNoAnswer && !c.sent && c.paysByTerms() {
		return exitError{error: fmt.Errorf("%w\nThis run has saved nothing, but an earlier one may have made the payment: repeat the command", err), code: exitMaybeSaved}
	}
	if chosen.code == exitNoAnswer && c.order == nil && !c.sent && c.mayRepeat() {
		return exitError{error: fmt.Errorf("%w; but an earlier run of this command is unanswered, and may have been saved: repeat the command", err), code: exitMaybeSaved}
	}
	told := err == nil || chosen.code == exitNo || chosen.code == exitForgotten
	c.answered = c.answered || chosen.code == exitForgotten // No repeat could learn more.
	if c.order != nil && c.order.recalled && !c.overtaken {
		c.repeat = fmt.Sprintf("%s, or delete %s to give that order up", cmp.Or(c.repeat, "repeat the command"), c.order.note)
	}
	if stuck := c.order.end(!c.sent || told && c.answered && !c.provisional || c.overtaken); stuck != nil {
		c.warn("the same command will be taken for a repeat of this one until its note is deleted: %v", stuck)
	}
	// A repeat that is refused before it has sent anything has not learnt what became of the first run.
	isRepeat := c.order != nil && c.order.recalled
	if err == nil || !c.sent || told && (c.answered || !isRepeat) {
		return err
	}
	if chosen.code != exitMaybeSaved && isRepeat {
		err = fmt.Errorf("%w; what the earlier run sent may have been saved all the same", err)
	} else if chosen.code != exitMaybeSaved {
		err = fmt.Errorf("%w; what was sent may have been saved all the same", err)
	}
	if c.repeat != "" {
		err = fmt.Errorf("%w: %s", err, c.repeat)
	}
	return exitError{error: err, code: exitMaybeSaved}
}
