# 126. Recovery from a closing state, and old days
