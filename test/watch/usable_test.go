//go:build long

package watch

import (
	"fmt"
	"time"

	"github.com/chromedp/chromedp"

	"korvane.example/korvane/protocol"
)

func findsByReference(c *cluster, p page) {
	now := time.Now().UTC()
	o := protocol.Obligation{Identity: protocol.Identity{TradeDate: protocol.DateOf(now), Buyer: ada, Seller: bob}, Terms: protocol.Terms{ISIN: bond, Quantity: 1, Cash: 1}}
	find := func(sender, reference, want string) {
		p.submit("#search", "buyer", ada, "seller", bob, "date", now.Format(time.DateOnly), "sender", sender, "trade", reference)
		p.shows("#found", want)
	}
	_, err := c.as(ada).SendSides(c.t.Context(), o.AsSide(protocol.BuyerParty, "OURS"))
	check(c.t, err)
	find("buyer", "OURS", "That side is unmatched.")
	find("seller", "OURS", "No side without a trade id has that reference")
	_, err = c.as(bob).SendSides(c.t.Context(), o.AsSide(protocol.SellerParty, "THEIRS"))
	check(c.t, err)
	find("buyer", "OURS", "and settled in cycle")
	find("seller", "THEIRS ", "and settled in cycle")
}

func fitsAndHoldsStill(p page) {
	holds := func(what, script string) {
		await(p.t, what, func() bool {
			ok, _ := chromedp.Run(p.ctx, chromedp.Evaluate[bool](script))
			return ok
		})
	}
	p.do(chromedp.EmulateViewport(1280, 900))
	holds("a wide field, and every column in view", `document.querySelector("[name=trade]").clientWidth > 200 &&
		(list => list.scrollWidth <= list.clientWidth)(document.querySelector("#cycles .scroll"))`)

	p.do(chromedp.MouseClickXY(1, 1)) // Until then the window has no focus to give.
	holds("the keyboard's focus", `(button => (button.focus({ focusVisible: true }), button.matches(":focus-visible")))(document.querySelector("#cycles button"))`)
	p.shows("#cycles", "held still")
	newest := p.newestListed()
	holds("a later cycle in the plot", fmt.Sprintf(`[...document.querySelectorAll("#finality .bar")].some(bar => bar.dataset.cycle > %d)`, newest))
	if p.newestListed() != newest {
		p.t.Error("the list of cycles has moved under the focus")
	}
	holds("the focus to go", `(document.activeElement.blur(), true)`)
	await(p.t, "the list to move again", func() bool { return p.newestListed() > newest })
}
