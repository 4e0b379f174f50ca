/* Connects to ADDRESS PORT in UDP (from LOCAL_UDP to REMOTE_UDP) with libusrsctp, and sends back every message that it gets.
 * After COUNT of them it shuts the association down in order. */
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <usrsctp.h>

static void must(int ok, const char *what) {
	if (!ok) {
		perror(what);
		exit(1);
	}
}

int main(int argc, char **argv) {
	must(argc == 6, "usage: ADDRESS PORT LOCAL_UDP REMOTE_UDP COUNT");
	usrsctp_init(atoi(argv[3]), NULL, NULL);
	usrsctp_sysctl_set_sctp_rto_min_default(200); /* so that losses take the test less time */
	usrsctp_sysctl_set_sctp_rto_initial_default(400);
	usrsctp_sysctl_set_sctp_no_csum_on_loopback(0);
	struct socket *s = usrsctp_socket(AF_INET, SOCK_STREAM, IPPROTO_SCTP, NULL, NULL, 0, NULL);
	must(s != NULL, "socket");
	struct sctp_udpencaps udp = {.sue_port = htons(atoi(argv[4]))};
	udp.sue_address.ss_family = AF_INET;
	int on = 1;
	must(usrsctp_setsockopt(s, IPPROTO_SCTP, SCTP_REMOTE_UDP_ENCAPS_PORT, &udp, sizeof udp) == 0, "encapsulation");
	must(usrsctp_setsockopt(s, IPPROTO_SCTP, SCTP_RECVRCVINFO, &on, sizeof on) == 0, "receive info");
	struct sctp_initmsg streams = {.sinit_num_ostreams = 16, .sinit_max_instreams = 16};
	must(usrsctp_setsockopt(s, IPPROTO_SCTP, SCTP_INITMSG, &streams, sizeof streams) == 0, "streams");
	struct sockaddr_in to = {.sin_family = AF_INET, .sin_port = htons(atoi(argv[2])), .sin_addr.s_addr = inet_addr(argv[1])};
	must(usrsctp_connect(s, (struct sockaddr *)&to, sizeof to) == 0, "connect");

	static char message[1 << 17];
	for (int left = atoi(argv[5]); left > 0; left--) {
		struct sctp_rcvinfo got;
		size_t size = 0;
		for (int flags = 0; !(flags & MSG_EOR);) {
			socklen_t got_size = sizeof got;
			unsigned int kind;
			flags = 0;
			ssize_t n = usrsctp_recvv(s, message + size, sizeof message - size, NULL, NULL, &got, &got_size, &kind, &flags);
			must(n > 0, "receive");
			size += n;
		}
		struct sctp_sndinfo back = {.snd_sid = got.rcv_sid, .snd_ppid = got.rcv_ppid};
		must(usrsctp_sendv(s, message, size, NULL, 0, &back, sizeof back, SCTP_SENDV_SNDINFO, 0) == (ssize_t)size, "send");
	}
	usrsctp_close(s);
	while (usrsctp_finish() != 0) /* until the shutdown is complete */
		usleep(10000);
	return 0;
}
