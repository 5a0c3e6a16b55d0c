# Event time, windows and expiry
