package hostilebook

// EightCents is two members who hold 8 cents and 10 bonds between them. Their cash and their bonds
// are credited in turn, so every obligation that waits for both is looked at again after each credit.
// With no budget, 200,035 of them took 406 s to net.
var EightCents = Pattern{
	Name: "eight-cents",
	Kinds: []Kind{
		{Buyer: 1, Seller: 0, Security: 1, Quantity: 18, Cash: 56},
		{Buyer: 1, Seller: 0, Security: 1, Quantity: 2, Cash: 7, Copies: 1},
		{Buyer: 1, Seller: 0, Security: 1, Quantity: 2, Cash: 1, Block: 1, Copies: 3},
		{Buyer: 0, Seller: 1, Security: 1, Quantity: 4, Cash: 4, Block: 2, Copies: 1},
	},
	Funds: [Parties][1 + Securities]int64{{2, 7}, {6, 3}},
}

// EndlessDeliveries keeps the exchanges among deliveries going until the steps that all accounts share for them are spent.
var EndlessDeliveries = Pattern{
	Name: "endless-deliveries",
	Kinds: []Kind{
		{Buyer: 1, Seller: 0, Security: 2, Quantity: 2, Cash: 12},
		{Buyer: 1, Seller: 0, Security: 1, Quantity: 1, Cash: 16, Block: 2, Copies: 2},
		{Buyer: 1, Seller: 0, Security: 2, Quantity: 8, Cash: 12, Copies: 2, Spread: 1000},
		{Buyer: 1, Seller: 0, Security: 1, Quantity: 1, Cash: 6, Copies: 1, Spread: 1000},
		{Buyer: 0, Seller: 1, Security: 1, Quantity: 2, Cash: 5, Block: 3, Copies: 1, Spread: 1000},
	},
	Funds: [Parties][1 + Securities]int64{{4, 0, 588}, {2, 0, 9}},
}

// All lists every pattern that is known. Netting's TestSearchForExpensiveBooks prints candidates.
var All = []Pattern{
	EightCents,
	EndlessDeliveries,
	{
		// Found by search. It keeps the auction, the exchanges and both rounds of putting back busy.
		Name: "seesaw",
		Kinds: []Kind{
			{Buyer: 1, Seller: 0, Security: 1, Quantity: 7, Cash: 3, Block: 2, Copies: 1, Spread: 41},
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 7, Cash: 8, Block: 1, Copies: 2},
			{Buyer: 1, Seller: 0, Security: 1, Quantity: 8, Cash: 2383, Block: 1},
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 6, Cash: 21, Block: 3, Copies: 1},
			{Buyer: 1, Seller: 0, Security: 1, Quantity: 1 << 33, Cash: 3, Block: 1},
		},
		Funds: [Parties][1 + Securities]int64{{97, 32}, {3}},
	},
	{
		// Found by search. It does the same with few identical obligations, and with absurd prices.
		Name: "absurd-seesaw",
		Kinds: []Kind{
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 3, Cash: 100, Block: 1, Copies: 1, Spread: 7},
			{Buyer: 1, Seller: 0, Security: 1, Quantity: 7, Cash: 3, Copies: 1, Spread: 1000},
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 7, Cash: 4, Block: 2, Copies: 3, Spread: 7},
			{Buyer: 1, Seller: 0, Security: 1, Quantity: 3, Cash: 5, Block: 3, Copies: 9},
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 6, Cash: 1 << 61, Block: 2, Copies: 1, Spread: 7},
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 34, Cash: 8},
		},
		Funds: [Parties][1 + Securities]int64{{71, 60}, {41}},
	},
	{
		// Every obligation fails, and each invites a search for an exchange.
		Name: "junk",
		Kinds: []Kind{
			{Buyer: 0, Seller: 1, Security: 1, Quantity: 9, Cash: 1, Copies: 1, Spread: 37},
			{Buyer: 1, Seller: 0, Security: 1, Quantity: 7, Cash: 1, Copies: 1, Spread: 41},
		},
	},
	{
		// Two wash trades, which net to nothing, make the average obligation seem enormous.
		Name: "wash",
		Kinds: []Kind{
			{Buyer: 1, Seller: 0, Security: 1, Quantity: 1, Cash: 1 << 61},
			{Buyer: 0, Seller: 1, Security: 2, Quantity: 1, Cash: 1 << 61},
		},
		Funds: [Parties][1 + Securities]int64{{0, 1}, {0, 0, 1}},
	},
}
