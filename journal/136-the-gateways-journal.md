# 136 The gateway's journal
